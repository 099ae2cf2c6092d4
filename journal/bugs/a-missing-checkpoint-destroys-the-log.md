# A missing checkpoint makes a server destroy the sound log after it

Reports: R8. Harm: lost data. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** All replicas started once without their checkpoints. When those were put back, the 40 commits after them were gone.

**Cause.** A replica that could not use its entries truncated them at once.

**Fix.** Such entries are *stranded*: they stay in the log, and are moved along when old segments must go, until the replica takes an entry or a checkpoint from a leader.

**Cost.** The stranded entries stay in the heap for that long.

**Test.** `LostFilesTest.theLogAfterAMissingCheckpointIsNotDestroyed`, which failed before the fix. It is the first reproduction, with 30 more starts.

**Review.** A second person read it, and found no fault. `LostFilesTest.aStoppedReplicaKeepsItsEntriesButNotTheOtherGroupsLog` fails if a stopped replica does not move its entries along.
