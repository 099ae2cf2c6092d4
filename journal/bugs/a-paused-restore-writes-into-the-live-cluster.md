# A paused restore writes old objects into the live cluster

Reports: S2. Harm: lost data. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** A restore was paused, and a second run finished. An application deleted objects. The first run woke, and wrote them back.

**Cause.** The restorer took any empty range for one that was not restored yet.

**Fix.** Between taking its snapshot and writing a block, it asks the directory by `confirm-restore`, which is refused once the cluster is open. If that passes, the snapshot is from before the opening, and the read of the range stops the attempt after any later write. A cluster now takes only one backup, so a paused run cannot write into the restore of another.

**Cost.** One round of the directory for each block. Whoever begins to restore the wrong file must make the cluster anew.

**Test.** `BackupTest.aRestoreThatWasPausedWritesNothingOnceAnotherHasOpenedTheCluster`, which failed before the fix. The first reproduction now passes.

**Review.** A second person read the change for a pause before and after the confirmation, and found nothing.
