# A forced directory forgets a move, and the share goes back to an old copy

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of the fix for moves after a force.

**How it showed.** In stories written to break the [fix for moves after a force](a-force-empties-a-share-that-had-moved.md). Group 0 was forced while every server that knew of a move was off. The next move then gave the source's sealed copy to a second group, and ten commits vanished, though no group that held the share had lost anything.
If the source had freed its copy, the next move never ended. If the first move had only reached its seal, the share stayed unavailable. And if the source was forced too, it served the share beside the target, and what it confirmed vanished at the next move.

**Cause.** That fix covered a log that is behind the directory, and not a directory that is behind the logs. Such a directory gives the numbers of moves out again.

**Fix.** A leader whose log is ahead of the directory tells it so (`RecallMoves`). A sealed copy goes only to the target that it was sealed for, or to a holder that has lost the share. A forced directory marks every group as unheard, until its leader has proved its lead and has nothing left to tell. While any group is unheard, a group that was forced serves nobody.

**Cost.** If the directory and another group are both forced, that group stays unavailable until every group has had a leader. `status` names those that are awaited. Groups that were not forced do not wait. The directory has two more commands and a flag for each group, and `AskPiece` has a flag. At first a share that had left for a group which the directory has lost as well [was stuck](a-share-that-left-for-a-lost-group-is-stuck.md).

**Test.** `ForgottenMoveTest`, all four of which failed before the fix. Three in ten runs of the act `ForcedMoves` now force the directory, and half of those a group as well. Without the fix, 23 of 100 runs of the act failed.

**Review.** A tester ran ten rounds on real servers with one replica. In each, the directory went back to a copy from before up to 24 orders to move, and was forced out of all others' reach. In eight it could be given more such orders there, and in five of those, two groups that held shares were forced too. Every share kept all its commits.
A force that loses other things than moves of shares did harm. One that had lost a drain stopped the target's server with the only copies of two groups, and `status` advised emptying it. One that had lost the fence of a resolved id let that id commit in a group which was added later. One that had lost a deletion left the share "being deleted" until it was deleted again.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
