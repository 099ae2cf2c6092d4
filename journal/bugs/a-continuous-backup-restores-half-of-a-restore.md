# A continuous backup that ran during a whole restore offers its half-filled moments

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** An empty cluster was restored into while `backup --follow` ran. `restore --at` a moment within that restore gave 6,000 of 40,000 objects.

**Cause.** The backup looked for a restore only when it connected, and logged the restore's own commits as ordinary ones.

**Fix.** Only a cluster that has never had a share takes a restore. So a backup whose base has none looks again before it logs the first commit. If the cluster has been restored, the folder gets a gap and a new base.

**Cost.** One `status` in the life of such a base.

**Test.** `ContinuousBackupTest.aBackupThatRunsWhileItsEmptyClusterIsRestoredIntoHasNoMomentOfThatRestore`.
