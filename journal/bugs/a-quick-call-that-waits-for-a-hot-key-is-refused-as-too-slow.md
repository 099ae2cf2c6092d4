# A quick call that waited for a hot key was refused as too slow

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the work on speed, in a recorded rolling upgrade, where these were the only calls that failed.

**How it showed.** A Java thread started two calls on a share that was not open. The first rewrote a hot entry and then put another, which the second put too. In 13 of 25 tries the first was refused as `TOO_SLOW`, although its body took 6 ms. Release 0.6.0 refused none.

**Cause.** A run on an unopened share is cut short when what it has fetched is stale, so its writes stay unknown. The wait for its turn then counted as the time of a slow body, and after 250 ms the later call went ahead.

**Fix.** A body's 250 ms count for each run. Fetches, turns and lines got 3 s in all, until [one rule for all waits](a-rolling-upgrade-refuses-a-few-overlapping-writes.md) replaced that.

**Test.** `BacklogsBesideOthersTest.aCallThatAwaitsItsTurnInAnUnopenedShareIsNotTakenForASlowBody`.
