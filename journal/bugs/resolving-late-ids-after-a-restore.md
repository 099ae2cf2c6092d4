# After a restore, resolve throws for the ids that were pending

Reports: V7. Harm: wrong answer. State: fixed.

**Found by** the reviewer of views.

**How it showed.** An id from twelve hours after the backup was called "born in this cluster's future".

**Cause.** The new cluster's time began only two hours above the backup's.

**Fix.** It begins above it by the backup's age on the wall clock (three years at most), and 30 days more for clocks that disagree. A restore that is run again keeps the first value. All ids of the old cluster then answer *expired*.

**Cost.** Times in a restored cluster are larger, and take a byte or two more on the wire.

**Test.** `BackupTest.aClusterThatAwaitsItsRestoreResolvesNothingAndAfterItKnowsThatLaterIdsAreNotItsOwn`, which failed before the fix. The first reproduction now passes.

**Review.** A second person resolved a late id after a restart of the restored cluster, after a restore of that cluster's own backup, and after a second restore of the first backup. In the last two, an id of the first restored cluster was resolved too. All answered *expired*.
