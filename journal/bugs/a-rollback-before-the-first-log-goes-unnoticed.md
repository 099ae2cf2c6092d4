# A continuous backup misses a rollback between its base and its first log

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reading of the code.

**How it showed.** A folder had a base and no increment yet. The cluster's volume was rolled back to before the base, and took other commits. The backup went on, and restored a mix of both histories.

**Cause.** It went on from the base's [bare time](a-bare-time-outlives-a-rollback.md), which agrees with any history.

**Fix.** A base records the position that its copy had read up to, which names a commit. A run that has only the base asks the cluster for that position, and leaves a gap if it is lost. An older base has no such position, so without an increment it is followed by a new one.

**Cost.** About 30 bytes at the end of the manifest, and one more page when a run starts from a base.

**Test.** `ContinuousBackupTest.aRollbackBetweenTheBaseAndItsFirstLogLeavesAGap`, which failed before the fix.
