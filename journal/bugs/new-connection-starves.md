# A writer with a new connection starves on a busy object

Reports: L8 K31. Harm: broken promise. State: fixed.

**Found by** the tester of load, and by the reviewer who gathered what the project knew or had hinted at.

**How it showed.** 400 writers rewrote one object, and a round of its queue took 27 s. Of the 40 that connected anew for each call, none committed after second 50.

**Cause.** A place in the queue lives in the connection. The kept places of the others are always older than a new call, which runs out of time first.

**Fix.** Nothing tells such a process from a stranger, so it can only be served by lot. When a request has waited three quarters of its patience, its gateway draws a head start for it (`Lots`), and tells all its groups. A slow or hasty request draws sooner, so that the turn under way ends while its lot counts.
It is then as old as after n tries with a chance of 2 in n, which fits a queue of any length. Only a session's first request to read or to write a key draws, or one that follows so many other keys that its process may have dropped the place.
At first its first *long* wait drew. That put writers who had just been served ahead of those who still waited, and `SlowHolderTest` caught it.
Turns on a share that the identity may only read draw within their [ration](readers-keep-writers-out.md). A ticket that has moved up leaves a holder its whole lease.
A lot at the leader was set aside, as it could not serve a turn in several groups.

**Cost.** The wait of a new connection has no bound, only a chance. So that it seldom lasts three rounds, such a process is served up to two and a half times as often as one that keeps its place.
A new connection's long transaction draws at once with the default deadline, and so passes those who have waited for under 10 s.
A second call on the same key in one connection has no lot, and must be tried again there. Two turns in several groups can wait for each other for one lease. No format changes, but a leader now takes a repeated request with an older rank.

**Test.** `SlowHandoffsTest.scriptsThatConnectAnewForEachTryAreServedAboutAsOftenAsTheOthers`, in one group and in two, `ScriptBehindLongTurnsTest`, and two tests of lots in `TurnTakingTest`. The first [replaces](../runs/0.3.0/changed-tests.md) the expected failure. Each failed without lots, or without the early ones.
On real processes, with a round of about 24 s, the 40 now made 9 to 15 commits each in 110 s, and the other 360 made 4 to 6. Nobody waited over 37 s.

**Review.** A second person found that starvation was left. A lot counted only for the last quarter of a wait, so a script with a body of 8 s whose tries kept in step with four such writers had none of 12 served.
With the first test's own deadline of 0.7 s, scripts were served only 0.4 to 0.6 times as often as others, and that test failed. With the early lots the script had 9 of 12, the others at least 5 each, and the hasty scripts were served more often than the others.
A quick script behind long turns was served at every try, by the rests. The run of 400 writers was not repeated, as their lots come when they did.
