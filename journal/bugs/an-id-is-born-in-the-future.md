# An id is born in the cluster's future, and cannot be used or resolved

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the independent checker of the promises.

**How it showed.** In the check of the promises, a process was cut off for 5 s, and its time of day jumped ahead by 5,000 s meanwhile. Its new ids were refused as `INVALID` on the healthy cluster, and `resolve` threw for them, in any process.

**Cause.** The fix of [an id that has expired at birth](id-is-born-expired.md) estimated the cluster's time by the process's clocks, in both clients. A jump of the time of day looks like a machine's sleep.
Even right clocks would not do, since cluster time stands still while all servers are down.

**Fix.** Nothing is estimated. An id is born at the last time heard, so it never lies in the future. Outcomes are kept for five minutes longer than is promised, so that time may be up to four minutes old, by the longer of the two clocks.
After that `newTransactionId` throws as unavailable until the time is heard again. Java first waits up to 5 s for that, on a thread that may block.

**Cost.** `newTransactionId` can now throw: after four minutes of an outage, and just after a long pause or a jump of the clock. TypeScript cannot wait, so there it throws until the next pulse even if the cluster is healthy. Calls without an id of the application's are not affected.

**Test.** `MintingAfterAPauseTest.aClockThatWasSetAheadSpoilsNoId`, `afterAFewMinutesWithoutNewsAnIdIsBornAtTheLastTimeHeard` and `oneThatCannotWaitIsNotGivenOut`, and their twins in `stale-copies.test.ts`, which failed before the fix.
They replace the tests that demanded an estimate, and a refusal of a wrong one. The first reproduction, on real servers, no longer shows, once its workload expects the exception.

**Review.** A second person read the change in both clients, against the retentions and all callers of `newTransactionId`, and found no fault.
