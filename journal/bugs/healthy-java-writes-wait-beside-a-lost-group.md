# Every write of a Java thread waited 3 s for as long as another group was lost

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the [wait for earlier runs](a-rolling-upgrade-refuses-a-few-overlapping-writes.md), before that was released.

**How it showed.** One thread started ten puts a second in a healthy share, and one call a second on an unopened share of a lost group. The puts took 3.1 s for as long as the outage lasted.

**Cause.** A fetch counted as an outage only once that very call had waited for 3.25 s. So each new call held the thread's later writes up again. Calls with another connection's id did the same, since adopting one takes every group.

**Fix.** A call has also met an outage if the gateway has answered a fetch from one of its shares as unavailable, and that fetch is still being repeated. The same goes for adoptions. TypeScript already went by the gateway's answer. Nothing is remembered beyond the requests that wait, so the outage ends with them.

**Cost.** A set of the requests that are being repeated. In the tester's case the median put takes 11 to 22 ms, after about 1.2 s in the outage's first two seconds, as in TypeScript.

**Test.** `BacklogsBesideOthersTest.callsThatKeepMeetingALostGroupDoNotHoldUpTheThreadsOtherWrites`. Its reads and adoptions failed without the fix, and its blind puts passed.
