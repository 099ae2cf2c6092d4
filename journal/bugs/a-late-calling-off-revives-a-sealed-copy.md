# Late news that a move was called off brings back a copy that a forced source has sealed

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of the fix for moves after a force.

**How it showed.** In a story. A source called a move off, and its word to the directory was held up. It then lost that part of its log, was forced, and sealed the share. The target served it and confirmed a commit. The old word then reached the directory before the target's, the source went on from its own copy, and the commit vanished.

**Cause.** A holder took back any copy that it had sealed by the latest move, even one that it had sealed for another group.

**Fix.** It leaves such a copy alone, and tells the directory that one more move has left the share with that target. The target then goes on from the newest copy, as after any lost move.

**Cost.** None beyond the command that came with [the forgotten move](a-forced-directory-forgets-a-move.md).

**Test.** `LostMoveTest.aLateWordThatTheMoveWasCalledOffTakesNoCommitFromItsTarget`, which failed before the fix.

**Review.** A tester only read the change, and found no fault.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
