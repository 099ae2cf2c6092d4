# The last copy of commits that a group went on without is destroyed in silence

Reports: R4. Harm: lost data. State: fixed.

**How it showed.** A server came back to a group that had been forced without it, cut 20 commits from its log, and followed. Another discarded the only true replicas on the word of a directory that had been rolled back.

**Cause.** A restart forgot how far the log was committed. And any directory with a higher version could make a server discard a replica.

**Fix.** The hard state has the committed position. It rides on the next record, or is saved after 150 ms without one. A replica stops if the leader's log has another entry at or before it. A leader's checkpoint could hide that, so checkpoints and their offers now say where the latest 4,096 terms begin.
A server discards a replica only if the directory lists it as leaving or removed, or the group's floor covers the committed position in both term and index. Otherwise the replica stops. One that a leader has contradicted notes that in its hard state, and is not discarded even after a restart. A stopped replica is named by `status`, and moves its entries along, so that it does not keep the shared log from being trimmed.
Nothing that is set aside as damaged overwrites an earlier such file any more.

What a replica never knew to be committed, which is at most the last moment before a crash, is still replaced. So is a replica that a directory tells to leave before it has heard from its group.

**Cost.** The formats of the log, of checkpoints and of offers. A group that goes quiet writes one more small record. A server that comes back after a force needs an operator, who empties its folder.

**Test.** `LostFilesTest.aRestartedReplicaKeepsTheCommitsThatAForcedGroupLost` and `aCheckpointDoesNotReplaceTheCommitsThatAForcedGroupLost`, `OutlivedReplicaTest` and `DataFolderTest.aReplicaThatARolledBackDirectoryKnowsNothingOfIsKeptAndReported`, which failed before the fix. On real servers the replica now stops. `DecoderFuzzerTest`'s specimens have the new fields.
