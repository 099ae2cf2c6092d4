# A force empties a share that had just moved, and deletes the copy that survived

Reports: V1. Harm: lost data. State: fixed.

**Found by** the reviewer of views.

**How it showed.** A share with 100 objects moved, the ends of all logs were damaged, and the groups were forced. The share was then empty, though all three disks had held it.

**Cause.** The directory still knew of the move. Each group went by its word alone: the source dropped its copy, and the target started with nothing.

**Fix.** `Salvage`. A group frees a copy only once the holder itself has said that it serves the share. A group that serves a share by an older move seals its copy. A holder that lacks the share asks all groups, and pulls the sealed copy of the latest move. If there is none, it goes on from its own last whole pass. Without that the share stays unavailable, and `status` names it, until it is deleted.

A leader learns of a force from its log. A force skips many terms, and each leader logs its term once it knows that the group serves nothing that may have left. One that is a thousand terms beyond the last such entry serves nobody until it has read the directory afresh, and has sealed every share that is leaving. Until then it calls no such move off.

**Cost.** Two new messages between groups, four commands of the log in place of `PlaceShare`, and a term in each checkpoint. A source keeps its copy for one more round, or while the target is down. After a force, such a share may be unavailable until all groups have answered. A group that has had a thousand elections without any leader logging a batch behaves as if it had been forced.

**Test.** `LostMoveTest`. Three of its five stories failed before the fix, and the other two guard what was right. `DeletingTest` now sends the two new commands where it sent the old one. Both first reproductions now pass.

**Review.** A second person broke the first fix in five ways. Each is mended, and has a story in `LostMoveTest` that failed before.

- With no copy left, the share was served empty, or from a part of a pass, and `status` was silent.
- A new leader confirmed a write to an old copy before its first tick, and then freed that copy. It now looks at the directory before it takes an attempt, and only at a version that was read after its start or its force.
- A source that had lost its seal served the share while the target, which had it already, was down. What it confirmed meanwhile vanished. A forced source now seals every share that is leaving it.
- A target kept writes that its source had lost, and a box ended in two slots. Pieces now have bookmarks, and such a target starts afresh.
- A gateway stayed with a group that had set the share aside, and its commits timed out. The feed now shows that seal.

`MovingShareTest` expected a target without its log to serve the share empty. It now demands that `status` names the share, and then makes the same checks on the share made anew.

That changes the messages of moves, the log, checkpoints and the servers' reports. A forced group serves nobody until the directory has answered, a share that is leaving it is unavailable until it has arrived, and a restarted replica takes no step in a move until it has read the directory.

At first only a running replica remembered that it was forced, so the third case remained for a leader that had restarted or missed the order. `norDoesOneThatRestartsBetweenItsForceAndItsReadingOfTheDirectory` failed until the log took that over.

The harsh seeds had never forced a group. A quarter of them now end with the act `ForcedMoves`, which found a sixth way. A source that had also lost the calling off of the move before took its copy back for that move, and served it for a tick. `norDoesOneThatHasAlsoLostTheCallingOffOfTheMoveBefore` failed before that was mended.

**Review.** A third person found two more ways to lose commits, which are mended: [a forced directory that has lost a move](a-forced-directory-forgets-a-move.md), and [late news of a calling off](a-late-calling-off-revives-a-sealed-copy.md). Reading, and 1,500 harsh seeds, showed no harm to a share that moves without a force. Both first reproductions were run again, and pass.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
