# A writer with a new connection starves on a busy object

Reports: L8 K31. Harm: broken promise. State: fixed.

**How it showed.** 400 writers rewrote one object, and a round of its queue took 27 s. Of the 40 that connected anew for each call, none committed after second 50.

**Cause.** A place in the queue lives in the connection. The kept places of the others are always older than a new call, which runs out of time first.

**Fix.** Nothing tells such a process from a stranger, so it can only be served by lot. When a request has waited three quarters of its patience, its gateway draws a head start for it (`Lots`), and tells all its groups.
It is then as old as after n tries with a chance of 2 in n, which fits a queue of any length. Only a session's first request to read or to write a key draws, or one that follows so many other keys that its process may have dropped the place.
At first its first *long* wait drew. That put writers who had just been served ahead of those who still waited, and `SlowHolderTest` caught it.
Turns on a share that the identity may only read draw within their [ration](readers-keep-writers-out.md). A ticket that has moved up leaves a holder its whole lease.
A lot at the leader was set aside, as it could not serve a turn in several groups.

**Cost.** The wait of a new connection has no bound, only a chance. So that it seldom lasts three rounds, such a process is served up to two and a half times as often as one that keeps its place.
Behind turns that are longer than a quarter of its patience, its chance is smaller, since a turn must end while its lot counts. Beside four writers with bodies of 8 s, a script had none of 16 tries served, and each of them had 4 or 5.
A second call on the same key in one connection has no lot, and must be tried again there. Two turns in several groups can wait for each other for one lease. No format changes, but a leader now takes a repeated request with an older rank.

**Test.** `SlowHandoffsTest.scriptsThatConnectAnewForEachTryAreServedAboutAsOftenAsTheOthers`, in one group and in two, and two tests of lots in `TurnTakingTest`, which all fail without the lots. It [replaces](../changed-tests.md) the expected failure.
On real processes, with a round of about 24 s, the 40 now made 9 to 15 commits each in 110 s, and the other 360 made 4 to 6. Nobody waited over 37 s.
