# After a force, a share is deleted in the group that it has left, while the new one gives it to a creator

Reports: none. Harm: lost data. State: fixed.

**Found by** a reviewer of [a fix](create-needs-the-directory.md).

**How it showed.** In a story. The directory was forced, and lost a move. The share's new group and a gateway were cut off, and kept the lost history. A `delete` succeeded on the forced side.
On the other, a later `create` returned the same share, and a commit on it was confirmed. When the sides met, the share was dropped.

**Cause.** The ticket was noted in the group that the forced directory named, which had yet to tell it of the move. The group that had the share knew of no ticket, and vouched for it.

**Fix.** No ticket to delete a share is drawn while any group has yet to [tell a forced directory of its moves](a-forced-directory-forgets-a-move.md). After that the directory names the group that has the share, and the note there outranks every lost version.

**Cost.** After a force of the directory, no deletion begins until every group has had a leader. The error names the groups that are awaited.

**Test.** `ForgottenMoveTest.aShareIsNotDeletedInItsOldGroupWhileTheNewOneGivesItToACreator`, which failed before the fix.

**Review.** A tester tried three times on real servers to delete a share by a forced directory that was cut off from its groups. Each call failed, and named the groups that were awaited. A creator on the other side was not tried.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
