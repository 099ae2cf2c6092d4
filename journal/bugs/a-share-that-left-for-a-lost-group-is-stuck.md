# A share that has left for a group which a forced directory has lost is stuck

Reports: none. Harm: hang. State: fixed.

**Found by** the developer of [a fix](a-forced-directory-forgets-a-move.md).

**How it showed.** In stories. A group was added, a share moved there, and the directory was forced to go on without both. The share could be neither opened nor moved, and `status` named no problem.

**Cause.** The directory ignored a group's news of a move if it named a group that did not exist. So it kept the share in a group that had sealed it.

**Fix.** Once all groups have been heard, such news leaves the share with its teller, by a move whose number is a thousand further on. That group then [looks for the latest sealed copy](a-force-empties-a-share-that-had-moved.md), as after any move that its log lacks.
If there is none, `status` names the share, and it can be deleted. The wait is needed because the share may have gone on from the lost group to one that is still there. The lost group may also have numbered moves, hence the gap.

**Cost.** What the lost group had committed to the share is part of the force's loss. Its servers stop and keep their files, as before. No encoding has changed, but `RecallMoves` does more.

**Test.** The four stories of `ForgottenMoveTest` about a lost group. Three failed before the fix, and `aShareThatHasPassedThroughALostGroupIsNotTakenBackByItsFirst` fails without the wait.

**Review.** A tester made a forced directory lose an added group on real servers, once, with one replica. A share that had passed through that group kept all its commits. `status` named the one that had stayed there, and it could be deleted.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
