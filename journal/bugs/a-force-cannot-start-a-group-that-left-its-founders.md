# A force cannot start a group that has moved away from its founders

Reports: R11. Harm: hang. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** A group had moved, and its holders then lost their disks. The force was accepted, and no leader ever came.

**Cause.** A replica without a log takes the founders for the members. It was not among them, so it never stood.

**Fix.** If no holder answers with any log during the wait of a force, an empty replica takes the voters that a fresh directory wants as its founders. The first leader opens its term with an entry that names them, so restarts and newcomers find them in the log.

The only log that is left may also be so old that most of its voters are gone. If it ends below the directory's floor, at most half of its voters are holders, and no other replica tells of a better one, its replica stands for election among the wanted voters and itself (`Raft.assumeMembers`).
It writes nothing until it has won, and then names them in the entry that opens its term. If two replicas do that, any majorities of their voters have a wanted voter in common.
A first attempt did not look at the floor. `StormTest` then lost commits in two seeds, in which the replicas had been told of holders that were older than their logs.

**Cost.** A replica that is asked what it holds now says where its log ends.

**Test.** `ForcingTest.aGroupThatHasLeftItsFoundersStartsFromEmptyDisks` and `soDoesAGroupWithOneReplica`, which failed before the fix. `emptyReplicasDoNotFoundAGroupAnewBesideOneThatHasItsLog` guards the fix itself. On real servers the first reproduction now starts. `aGroupStartsThoughItsOnlyLogNamesVotersThatAreGone`, `suchAGroupKeepsTheBestOfTwoOldLogsThroughRestarts` and `aSoleReplicaStartsFromALogThatNamesItsPredecessor` failed before the second part. The first of them now sets the floor after its move, as the directory does.

**Review.** A second person confirmed the case of the old log, and added its story. By reading, a holder with a log that is silent during the wait is passed over, as the operator has accepted, and stops when it returns.

**Review.** A third person broke the first form of the second part, in which the replica wrote the new voters into its log without a leader, in a high term. That made the oldest log the best one for good.
Cut off for a while, it came back and deposed a group that had confirmed commits since the force. It also passed over a sound replica after half a second. Now the voters are only assumed, and the log keeps its true end.
`ForcingTest.suchALogThatWasCutOffDoesNotReplaceWhatItsGroupHasConfirmedSince` and `suchALogDoesNotPassOverASoundReplicaThatIsSilentForASecond` failed before that. `suchALogStartsItsGroupThoughTheFirstLeaderFailsAtAnyMoment` guards the new form,
and 1,000 random runs from old logs, with restarts, cuts and more forces, lost nothing. It was not tried on real servers.

**Review.** A fourth person broke the assumption once. A log that ended in a deposed leader's change of members was applied up to there at once, though its replica then lost the election and the group had other commands at those places.
Now nothing counts as committed for that until the replica has won (`ForcingTest.anOldLogThatLosesTheElectionHasCommittedNothingOfItsOwn`, which failed before). If it wins, and is then outvoted before its first entry is committed,
it stops by reading, as any replica does that a force has left behind. Reading found no way to two leaders in one term, as the wanted voters are odd in number. The first reproduction was run again on real servers, and the group started.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
