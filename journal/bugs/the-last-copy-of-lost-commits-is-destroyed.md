# The last copy of commits that a group went on without is destroyed in silence

Reports: R4. Harm: lost data. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** A server came back to a group that had been forced without it, cut 20 commits from its log, and followed. Another discarded the only true replicas on the word of a directory that had been rolled back.

**Cause.** A restart forgot how far the log was committed. And any directory with a higher version could make a server discard a replica.

**Fix.** The hard state has the committed position. It rides on the next record, or is saved after 150 ms without one. A replica stops if the leader's log has another entry at or before it. A leader's checkpoint could hide that, so checkpoints and their offers now say where the latest 4,096 terms begin.
A server discards a replica only if the directory lists it as leaving or removed, or the group's floor covers the committed position in both term and index. Otherwise the replica stops. It also asks the group whether that has its last committed entry, and discards nothing until a replica has said yes. One that a leader has contradicted notes that in its hard state, and is not discarded even after a restart. A stopped replica is named by `status`, and moves its entries along, so that it does not keep the shared log from being trimmed.
Nothing that is set aside as damaged overwrites an earlier such file any more.

What a replica never knew to be committed, which is at most the last moment before a crash, is still replaced.

**Cost.** The formats of the log, of checkpoints and of offers. A group that goes quiet writes one more small record. A server that comes back after a force needs an operator, who empties its folder. Two more messages between replicas, and a replica that has left is discarded a tick later, and only once it reaches its group.

**Test.** `LostFilesTest.aRestartedReplicaKeepsTheCommitsThatAForcedGroupLost` and `aCheckpointDoesNotReplaceTheCommitsThatAForcedGroupLost`, `OutlivedReplicaTest` and `DataFolderTest.aReplicaThatARolledBackDirectoryKnowsNothingOfIsKeptAndReported`, which failed before the fix. On real servers the replica now stops. `DecoderFuzzerTest`'s specimens have the new fields.

**Review.** A second person broke it twice. A server that was drained while it was cut off from its forced group discarded the last copy, which the question to the group now prevents (`OutlivedReplicaTest.itIsKeptAndReportedThoughItsServerWasDrainedBeforeItHeardFromTheGroup`, which failed before). And a forced group could [use a lost term again](a-forced-group-uses-a-lost-term-again.md), so that the returning replica saw no contradiction.
