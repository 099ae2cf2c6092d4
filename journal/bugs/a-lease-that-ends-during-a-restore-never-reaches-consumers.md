# A lease that ends during a restore never reaches the consumers

Reports: issue 78. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** A restore outlasted a restored lease. Its entry was removed before the point at which the consumers' new history begins, so a mirror kept it for good.

**Cause.** A lease's time runs while some gateway lets processes in, and one that awaited its restore counted as such.

**Fix.** It does not, so a restored lease's time begins when the cluster opens.

**Cost.** None.

**Test.** `BackupTest.aRestoredLeaseRunsOutOnlyOnceTheClusterIsOpenSoThatConsumersLearnOfItsEnd`.
