# A short pause of a gateway moves its idle processes

Reports: T8. Harm: broken promise. State: open.

**Found by** a review of the tests that had been changed.

**How it showed.** After one pause of 300 ms, a third of a gateway's idle processes had left it, and others were then referred to even out the load. No call failed.

**Cause.** A process asks other gateways 375 ms after it last heard its own. An idle one hears only the answers to its probes, so up to 250 ms of that have passed before the pause begins.

**An attempt, which was undone.** We counted the silence from when the next packet was due. Nobody moved then. But a process that was idle and makes a call left a frozen gateway up to 250 ms later, and three cases of `ConnectionTest` demand that it leaves within 600 ms. A slower failover is worse than a needless move.

**What is left to try.** A call could count as a question, so that only a process with nothing under way waits longer.

**Test.** `SlowGatewayTest.onePauseMovesNobodyWhoIsIdle` is expected to fail.

**For users.** An idle process may leave its gateway after a pause of 0.2 s, where 0.4 s are meant, which costs it only a new session.
