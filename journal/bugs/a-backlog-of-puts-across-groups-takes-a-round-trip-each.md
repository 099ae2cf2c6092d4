# A backlog of puts across groups takes a round trip each

Reports: two testers. Harm: broken promise. State: partly fixed.

**Found by** the testers of the chains of writes and of the work on speed.

**For users.** Overlapping writes of one entry take a round trip each if their calls write in several groups, so a backlog that outlasts its deadline is refused. Keep such shares in one group, or send the latest value once the last call has ended.

**How it showed.** One Java thread started 400 calls that each put an entry in two groups. They took 3.8 s and seven runs each, where one group takes 0.13 s. Of 2,500, 1,557 were aborted as conflicts. The order held, and 0.6.0 is as slow.

**The stalls were new with the chains.** On three cores, and beside other commits across the same groups, backlogs of 90 to 200 calls stood still for 1.6 to 3.9 s in four runs of four. The longest gap of 0.6.0 was 0.87 s. In a recorded upgrade with faults, the new client had 106 calls aborted and the old one none.

**Cause.** A leader passes a link only once the one before has committed in that group. Across groups that one is only prepared when the next arrives, and an attempt waits for such a mark for 10 ms. The rest of the window was then denied as blocked, and each of those calls asked for a turn in both groups, which it could not use before the earlier calls had ended. We had guessed that links waited for a last voter.

**Fix.** A link that has named another never asks for a turn when it is blocked, or when it uses several shares. It runs again, and waits for the call before it. A call on several shares is a link only in its first three attempts. Sending no links across groups would spare those too, but a client knows the groups only of its open shares.

**Cost.** In the simulation, 200 calls beside two other writers across the same groups stood still for over 5 s. They now take 3.8 s in all and 782 runs, and the longest gap is 26 ms. A backlog on several shares of one group goes one at a time once its chain has broken three times.

**What is left.** The round trips, which 0.6.0 takes too. A link would have to wait at both leaders for as long as its chain moves, and could hold views back meanwhile.

**Test.** `BacklogsBesideOthersTest.butItNeverStandsStillAndItsCallsRunOnlyAFewTimes` failed without the fix. `aBacklogOfPutsAcrossGroupsTakesAFewRoundTrips` is expected to fail.
