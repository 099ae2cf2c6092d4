# A force strikes a healthy group if one path is broken

Reports: B4. Harm: wrong answer. State: fixed.

**Found by** the reviewer of answers from stale state.

**How it showed.** The path between the operator's gateway and one leader was cut. `force-rejoin` told the other replicas of that leader's groups to vote.

**Cause.** A group counted as led only if the leader itself had answered the survey.

**Fix.** A group is not forced if any running replica names a leader. A replica also ignores the order if it hears a leader, or has heard one since the survey.

**Cost.** A force is refused for the moment that replicas take to miss a leader that has just died.

**Test.** `ForcingTest.aGroupWhoseLeaderTheGatewayCannotReachIsNotForced`, which is the first reproduction, and failed before the fix.

**Review.** A second person read the fix for an order that waits in a replica that is starting, and a leader on the far side of a partition, and found no fault.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
