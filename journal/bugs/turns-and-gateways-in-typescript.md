# Turns lose their place, and a long body its session, in TypeScript

Reports: K43. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** From reading. A turn that met a doubt went to the back of the queue, and quick calls waited in their process behind a slow one. A body of 10 s cost the session, and with it the turn, however long a turn the operator allowed.

**Cause.** A wait for a doubt dropped the rank. A slow call held its process's line. A body blocks the only thread, so no probe is sent.

**Fix.** The rank is kept, and a call whose body took over 250 ms holds no line. A gateway counts a session's ten seconds of silence only from the end of its long turn.
Any other body is announced: before the first one after each probe, the process says that it may be silent for as long as the call's deadline. Its turns still end after 1.5 s of silence.
A body that runs until 10 s after its deadline, or for over ten minutes, still makes the process connect again, as any pause does. A thread of its own for the socket would avoid that, but could not use the application's `openSocket`.

**Cost.** A process that dies in a long turn keeps its session until 10 s after the turn's lease. One that falls silent just after any body keeps it for that call's deadline longer, which is 20 s in all by default.
The clients' protocol has `MayFallSilent`, and a process that runs bodies sends up to four more packets a second.

**Test.** `kept-places.test.ts`, "a turn that meets a doubt keeps its place" and "a quick call does not wait in its process behind a slow one". `TurnTakingTest.aProcessMayBeSilentThroughItsLongTurnAndThenAsLongAsAnyOther`, and in
`long-transactions.test.ts`, "a process keeps its session through a long body of over 10 s". All failed before their fixes, as did "a process keeps its session through a body of over 10 s".
`TurnTakingTest.aProcessMayBeSilentForAsLongAsItHasAnnounced…` holds the gateway's side.

**Review.** A second person put that expected failure [back](../runs/0.3.0/changed-tests.md). The report speaks of any body of 10 s, and a Java process keeps its session through one.

**Review.** A tester ran bodies of 13 and 23 s against a real server, begun at eleven kinds of moment. Without TLS all kept their sessions. With TLS, Node lost the session in 9 of 9 runs in which it had written to its socket in the same turn of the event loop: just after connecting, or beside a call with a shorter deadline. The notice then seems to wait in the stream until the body is over. Every call committed, and its body ran once. Browsers were not tried.
That is now fixed. Over TLS, Node ends a write only when its event loop turns, so a notice that followed any other packet in the same turn stayed in the process until the body was over.
If the socket still holds earlier bytes, bodies now wait for one turn of the loop, in their order. That happens only when a notice is due, and never in a browser. "A body waits until its notice has left a socket that is still busy with an earlier packet" failed before. The tester's cases now keep their sessions in 12 of 12 runs.
On a link so full that the system takes no more bytes, the notice can still be late, and the process then connects again.
