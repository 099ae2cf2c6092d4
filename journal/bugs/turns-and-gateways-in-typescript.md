# Turns lose their place, and a long body its session, in TypeScript

Reports: K43. Harm: broken promise. State: fixed.

**How it showed.** From reading. A turn that met a doubt went to the back of the queue, and quick calls waited in their process behind a slow one. A body of 10 s cost the session, and with it the turn, however long a turn the operator allowed.

**Cause.** A wait for a doubt dropped the rank. A slow call held its process's line. A body blocks the only thread, so no probe is sent.

**Fix.** The rank is kept, and a call whose body took over 250 ms holds no line. A gateway counts a session's ten seconds of silence only from the end of its long turn.
A body that has not said that it is long cannot be told from a dead process. After 10 s its process connects again, as after any pause, and sends the attempt there. It has no turn to lose by then.

**Cost.** A process that dies in a long turn keeps its session until 10 s after the turn's lease.

**Test.** `kept-places.test.ts`, "a turn that meets a doubt keeps its place" and "a quick call does not wait in its process behind a slow one". `TurnTakingTest.aProcessMayBeSilentThroughItsLongTurnAndThenAsLongAsAnyOther`, and in
`long-transactions.test.ts`, "a process keeps its session through a long body of over 10 s", which [replaces](../changed-tests.md) the expected failure. All failed before their fixes.
