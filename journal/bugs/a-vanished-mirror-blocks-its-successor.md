# A mirror whose machine vanishes blocks its successor

Reports: a tester. Harm: hang. State: fixed.

**Found by** a trial of 0.5.0 as a user.

**How it showed.** The successor waited in silence for the lock on the feed's position.

**Cause.** PostgreSQL saw no close, and would have kept the old session's transaction for about two hours.

**Fix.** The mirror has the database end a transaction that is idle for 10 s, and gives up on a database that is silent for five minutes.

**Test.** `MirrorTest.aMirrorThatGoesSilentAmidItsTransactionMakesWayForItsSuccessor`.
