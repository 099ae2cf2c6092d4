# A force passes over a running replica that has all the data

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of the fixes for forces.

**How it showed.** In two stories. A group was moving back to its founders when its voters restarted on copied folders. The force should have lost nothing, and the group started empty.
And two old snapshots elected a leader half a second after the order, while the sound third replica was silent for two seconds.

**Cause.** A force dropped the floor altogether. A replica without a log takes the founders for the voters, so those held a unanimous election at once, and never asked the others.
A replica that had dropped no data waited for only one election timeout, though an operator is told that a replica has five seconds.

**Fix.** The order carries the directory's floor beside the end of the best surveyed log. A replica that obeys it backs no log that ends below both. It also waits the long time until it has heard from a log as good as the surveyed one.

**Cost.** One more position in an order. If the only replica with a log fails between the survey and the election, the group needs a second force. If that log is a newcomer's, which has no vote, its server must be stopped first.

**Test.** `ForcingTest.norDoFoundersToWhichTheGroupIsMovingBack` and `staleReplicasDoNotPassOverASoundOneThatIsSilentForTwoSeconds`, which failed before the fix.
`StormTest.soItIsUnderAFewKindsOfFault` forces replicas that have left their group, and passed 3,000 seeds. It was not tried on real servers.

**Review.** A second person reached the same loss [through a move that had not settled](a-force-revives-the-voters-of-an-unsettled-move.md), and made the newcomer's case [an open bug](a-force-cannot-start-from-a-newcomer.md).
The storm no longer spares any replica. By reading, the limit holds only from an order until the replica is admitted.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
