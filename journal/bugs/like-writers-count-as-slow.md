# On starved cores, like writers of a hot object are served unevenly

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the promises, once, in an audit on starved cores.

**How it showed.** Of 400 like writers of one object, 273 got no commit in 20 s, and one got five. With 289 commits not all could be served, which is a [known limit](../../docs/design.md#known-limits), but each should have been served once in a round.

**Cause.** A lease is reckoned from how long the call's first run took, the wait for a thread included. On starved cores that is chance. The few calls that asked for little counted as quick, though their turns took as long as any, and the key rested from all the others.
The simulation shows this with 30 writers whose bodies wait up to 60 ms for a thread: in six rounds they had 3 to 10 commits each. That the audit had this cause is likely, but its leases were not recorded.

**Fix.** A leader measures how long the turns with short leases have lately taken. A turn begins a rest only if it took over three times as long. Where such turns take under 7 ms, nothing changes. The same writers now have 5 to 7 commits each.

**Cost.** The measure is the group's, and not the key's. So while turns with short leases take 20 ms on one key, turns of up to 60 ms begin no rest on another.

**Test.** `SlowHandoffsTest.writersThatAreAllShortOfProcessorTimeAreServedAlike` failed before the fix. The audit was not run again. Its row still fails where 400 writers cannot all be served in its 20 s.

**Review.** A tester found that **the unevenness remains on real processes**, and did not find its cause. In a shorter audit with TLS on starved cores, 331 commits went to 154 of the 400 writers, and 129 of those had two or three. One writer timed out twice, from 0.4 s to 20.3 s, while another committed at 4.3 s and again at 14.1 s.
It also shows with one server, no TLS and no fault, on busy cores: of 400 connections in one process with bodies of 70 ms, 272 had no commit while 63 had two or three, and in a second run 238 and 75.
Writers were served evenly when the audit had the cores to itself (five to seven commits each), and when there were 100, with bodies of 40 ms or of 250 ms, though in the last case a round outlasts the deadline. Three quick writers kept their share beside three of 50 or 200 ms, and beside the latter also through pauses of the server. Every sum was right.
That unevenness had [another cause](served-writers-pass-those-who-wait.md).

**A second cause** showed when the deletion of the force shifted the story's random draws. With bodies that wait up to 150 ms, hardly any lease is short enough to be measured, so rests still began for writers that had asked for little by chance. On 0.3.0 the story fails for 3 of 12 seeds, and in one run a writer had 11 commits to the others' 5 to 7.
A rest now ends as soon as a turn that it favours takes a third as long as the turn that caused it. All 12 seeds then gave 5 to 7. Feeding those turns into the group's measure did as well, but that measure would then stay high, as only rests refresh it. The cost is that one hiccup of a quick writer ends a rest early. It was not measured on real processes.
