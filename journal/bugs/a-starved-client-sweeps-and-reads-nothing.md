# A starved client sweeps its calls, and reads no frames

Reports: none. Harm: broken promise. State: fixed.

**Found by** `peak --scale 0.04 --rate 7 --writers 4`, with servers and driver on about three cores, where it offers several times what they carry.

**How it showed.** For four minutes it made 30 to 1,200 commits a second, and refused 3.2 million calls as `STALE_VIEW`. The driver's loops spent 62% of their time in sweeps, and 17% on their sockets.

**Cause.** Three things kept each other going.

1. On a view that stands still, a new call runs its body at once, in case it needs no fresh view. Tens of thousands did, and then waited for their thread's earlier calls, where the admission neither counted nor refused them.
2. Each of those was swept twenty times a second, however long that took.
3. A pass of the loop ran all timers that were due, but read only eight sockets. So the frames that would have moved the views were not read. That limit was never released.

**Fix.** No further body runs while calls queue and over 1,024 are waiting or in flight, in both clients. A Java sweep is followed by a rest of ten times its length, up to a second. Sockets that are ready get as much time as the last pass's tasks took.

Sweeps fell to 19% of the loops, and sockets rose to 47%. After 45 s the same run made 1,100 and 1,700 commits a second, against 100 and 200 before. Other work took more of those cores each time, and the compiler never finished, so this says nothing of how much of the capacity is kept.

**Test.** `StandingViewTest.noFurtherBodiesRunOnceAThousandCallsWaitForTheView`, its twin in `overload.test.ts`, and `LendingEventLoopTest.tasksThatNeverLetUpLeaveTheSocketsTheirTime`. The rest after a sweep has no test, as no time passes in a simulated one.
