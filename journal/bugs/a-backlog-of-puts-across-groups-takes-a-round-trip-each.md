# A backlog of puts across groups takes a round trip each

Reports: two testers. Harm: broken promise. State: open.

**Found by** the testers of the chains of writes and of the work on speed.

**For users.** Overlapping writes of one entry take a round trip each if their calls write in several groups, and on slow servers they can stand still for seconds, so a backlog that outlasts its deadline is aborted or refused. Keep such shares in one group, or send the latest value once the last call has ended.

**How it showed.** One Java thread started 400 calls that each put an entry in two groups. They took 3.8 s and seven runs each, where one group takes 0.13 s. Of 2,500, 1,557 were aborted as conflicts. The order held, and 0.6.0 is as slow.

**The stalls are new with the chains.** On three cores, and beside other commits across the same groups, backlogs of 90 to 200 calls stood still for 1.6 to 3.9 s in four runs of four. The longest gap of 0.6.0 was 0.87 s. In a recorded upgrade with faults, the new client had 106 calls aborted and the old one none.

**Cause.** By reading, `Chains.holds` passes a link only once the one before has committed in that group. Across groups that one is only prepared when the next arrives, so the rest of the window is denied and runs afresh. The stalls are not traced. They are about as long as a last voter's wait, so the links may wait for each other's marks. Sending no links across groups should spare the runs and the stalls, but not the round trips. It is untried, and a client knows the groups only of its open shares.

**Test.** `BacklogsBesideOthersTest.aBacklogOfPutsAcrossGroupsTakesAFewRoundTrips` is expected to fail.
