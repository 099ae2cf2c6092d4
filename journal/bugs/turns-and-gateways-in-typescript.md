# Turns lose their place, and a long body its session, in TypeScript

Reports: K43. Harm: broken promise. State: partly fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** From reading. A turn that met a doubt went to the back of the queue, and quick calls waited in their process behind a slow one. A body of 10 s cost the session, and with it the turn, however long a turn the operator allowed.

**Cause.** A wait for a doubt dropped the rank. A slow call held its process's line. A body blocks the only thread, so no probe is sent.

**Fix.** The rank is kept, and a call whose body took over 250 ms holds no line. A gateway counts a session's ten seconds of silence only from the end of its long turn.
A body that has not said that it is long cannot be told from a dead process. After 10 s its process connects again, as after any pause, and sends the attempt there. It has no turn to lose by then.
Keeping that session needs a thread of its own for the socket, which was not tried. A longer patience at the gateway would only move the limit.

**Cost.** A process that dies in a long turn keeps its session until 10 s after the turn's lease.

**Test.** `kept-places.test.ts`, "a turn that meets a doubt keeps its place" and "a quick call does not wait in its process behind a slow one". `TurnTakingTest.aProcessMayBeSilentThroughItsLongTurnAndThenAsLongAsAnyOther`, and in
`long-transactions.test.ts`, "a process keeps its session through a long body of over 10 s". All failed before their fixes. "a process keeps its session through a body of over 10 s" is expected to fail.

**Review.** A second person put that expected failure [back](../changed-tests.md). The report speaks of any body of 10 s, and a Java process keeps its session through one.

**For users.** In the TypeScript client, a body that runs for 10 s without saying that it is long makes the process connect again, after which the transaction goes on.
