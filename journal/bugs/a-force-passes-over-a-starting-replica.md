# A force passes over a sound replica that is still reading its checkpoint

Reports: R9. Harm: lost data. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** Two replicas had damaged checkpoints, and the third took 8 s to read its own. After a force, the two damaged ones elected a leader with none of 301 commits.

**Cause.** A damaged replica forced itself after 4.5 s, whatever the others were doing, and at once if the order came twice. A replica that was reading its checkpoint answered nothing. Stale replicas did not wait at all.

**Fix.** `Force` holds the order. It asks all other holders what they have, and a replica answers that while it starts. The wait begins again at each such answer, and a second order does not change it.
A replica that lacks no data waits too, for one election timeout. One that finds damage after the order waits like any damaged one.

**Cost.** Two new messages between replicas. A force takes half a second longer. It waits for ever for a server that answers but whose disk hangs in the checkpoint, so the operator must stop that one.
A server that is still reading its log does not answer yet, and `status` shows it as down.

**Test.** `ForcingTest.aForcedGroupWaitsForASoundReplicaThatIsReadingItsCheckpoint`, `aSecondForceDoesNotEndThatWait` and `staleReplicasWaitForOneThatIsReadingItsCheckpointToo`. All failed before the fix, and the first is the first reproduction.
`RejoiningTest.aReplicaWithCommitsThatAForcedGroupLostStops` now runs for 6 s instead of 3 s before it expects the loss that it sets up. Its empty replica was forced before it had noted that it was empty, and so had skipped the 4.5 s. What the test asserts is the same.

**Review.** A second person found a sibling. With five replicas, one dead and one sound, the three empty ones raced the sound one after their wait, and could win with none of the commits.
A forced replica now backs no log that is worse than that of a candidate which it has heard in the last 4.5 s. `ForcingTest.emptyReplicasDoNotOutvoteASoundOneWhileAFifthIsDead` failed before. If that candidate cannot win, the group waits until an operator stops it.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
