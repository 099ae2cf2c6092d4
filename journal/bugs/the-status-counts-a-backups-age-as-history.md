# After a restore, the status counts the old cluster's age as history

Reports: a review. Harm: wrong answer. State: fixed.

**Found by** a reader of the status.

**How it showed.** Five seconds after the restore of a cluster that had run for 30 days, `status` said that each store had 30 days of history.

**Cause.** A store's files begin at the time 0, and a restore moves the time on to the backup's. Reads of the past allow for that, and the status did not.

**Fix.** The status counts from `Provenance.pastStart`, as those reads do.

**Cost.** None.

**Test.** `WholeHistoryTest.theStatusCountsTheHistoryFromTheEndOfARestore`, which fails without the fix.
