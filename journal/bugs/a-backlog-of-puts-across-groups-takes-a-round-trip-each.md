# A backlog of puts across groups takes a round trip each

Reports: two testers. Harm: broken promise. State: open.

**Found by** the testers of the chains of writes and of the work on speed.

**For users.** Overlapping writes of one entry take a round trip each if their calls write in several groups, so a backlog that outlasts its deadline is aborted or refused. Keep such shares in one group, or send the latest value once the last call has ended.

**How it showed.** One Java thread started 400 calls that each put an entry in two groups. They took 3.8 s and seven runs each, where one group takes 0.13 s. Of 2,500, 1,557 were aborted as conflicts. The order held, and 0.6.0 is as slow.

**Cause.** By reading, `Chains.holds` passes a link only once the one before has committed in that group. Across groups that one is only prepared when the next arrives, so the rest of the window is denied and runs afresh. Sending no links across groups would spare those runs, but not the round trips.

**Test.** `BacklogsBesideOthersTest.aBacklogOfPutsAcrossGroupsTakesAFewRoundTrips` is expected to fail.
