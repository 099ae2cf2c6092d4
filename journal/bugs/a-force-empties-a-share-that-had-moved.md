# A force empties a share that had just moved, and deletes the copy that survived

Reports: V1. Harm: lost data. State: fixed.

**How it showed.** A share with 100 objects moved, the ends of all logs were damaged, and the groups were forced. The share was then empty, though all three disks had held it.

**Cause.** The directory still knew of the move. Each group went by its word alone: the source dropped its copy, and the target started with nothing.

**Fix.** `Salvage`. A group frees a copy only once the holder itself has said that it serves the share. A group that serves a share by an older move seals its copy. A holder that lacks the share asks all groups, and pulls the sealed copy of the latest move. Only if no whole copy is left does it go on with what it has, and logs an error: that is the loss of a part of its log, which the operator accepted.

**Cost.** Two new messages between groups, and two commands of the log in place of `PlaceShare`. A source keeps its copy for one more round, or while the target is down. After a force, such a share may be unavailable until all groups have answered.

**Test.** `LostMoveTest`. Three of its five stories failed before the fix, and the other two guard what was right. `DeletingTest` now sends the two new commands where it sent the old one. Both first reproductions now pass.
