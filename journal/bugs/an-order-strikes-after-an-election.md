# An order to force strikes after an election, and lets a replaced run count

Reports: none. Harm: lost data. State: fixed.

**Found by** the simulation.

**How it showed.** In one of 17,500 seeds of `StormTest.soItIsUnderAFewKindsOfFault`. A server ran twice. The group was forced, but all voters agreed on a leader first, whose first entry admitted one of the two runs.
One voter got no entries, lost that leader, and was then forced by the order that it still had. With the other run it elected a second leader, which lacked commits that were confirmed after the force.

**Cause.** After a unanimous election the leader waits only for voters that count, as a rejoining one can join no majority. An order that was still pending made it count, with the admissions of a survey from before that election.

**Fix.** An order ends when its replica, still rejoining, votes or abstains in an election. That election has passed its poll, so the group had a way to a leader without forcing this replica.

**Cost.** If that leader fails for good before it has admitted the replica, the group may need a second force.

**Test.** `TwinTest.anOrderDoesNotStrikeAfterItsReplicaHasHelpedToElectALeader`, which failed before the fix. It was not tried on real servers, and no second person has tried to break it.
An order that arrives only after the vote, at a replica that never hears the new leader, knows no more than its survey. That is [a force on one side of a split](a-replaced-run-wakes-and-counts.md).

**Review.** A tester only read the change, and found no fault.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
