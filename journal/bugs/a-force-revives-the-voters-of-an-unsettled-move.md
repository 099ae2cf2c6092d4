# A force lets former voters lead beside the replicas to which their group has moved

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of the fixes for forces.

**How it showed.** In a story. A group had changed its voters, and the directory had not heard of that yet. A former voter started on an old copy of its folder, the present ones on current copies, and the group was forced.
The former voter led without the later commits, though running replicas had them all.

**Cause.** A force kept only the directory's floor, which rises when a move has settled. The old log passed that, and named voters who never asked the present ones. And the limit was only in memory, so a restart after the order ended it.

**Fix.** Each surveyed replica that is no learner reports how far it knows its log to be committed, and the order's floor is the highest of those and the directory's (`Replica.floorForForce`). A replica that obeys keeps that floor on its disk.

**Cost.** If all replicas that hold those commits fail between the survey and the election, the group needs a second force, where it used to go on without them. If they answer the survey but the others cannot reach them, they must be stopped before that second force (`ForcingTest.aSurveyedReplicaWithMoreCommitsIsPassedOverOnlyByAForceThatFindsItStopped`). No encoding has changed, but a report's `Outage.floor` is no longer always zero.

**Test.** `ForcingTest.norDoFormerVotersOfAMoveThatHasNotSettled` and `norDoesSuchAVoterIfItRestartsAfterTheOrder`, and the simulation's `ForcingTest.aFormerVoterDoesNotLeadBesideTheReplicaToWhichItsGroupHasMoved`. All three failed before the fix.
Its own story was not tried on real servers.

**Review.** A tester read the change, and found no fault. Two forces under load on real servers, amid moves of shares, lost nothing, but they had no former voter.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
