# A watcher whose executor rejects it once is not told

Reports: C12. Harm: hang. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** A live query on a pool that was full for 100 ms showed the old value until another commit came.

**Cause.** Only the next news tried the executor again.

**Fix.** Each tick of the connection does too.

**Cost.** None.

**Test.** `WatchersTest.aChangeThatTheExecutorRejectedIsOfferedAgainWithoutAnother`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read it for a lost or doubled call, and found none.
