# After a force, the directory's floor stays too high

Reports: K46. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A group was forced to go on from empty disks, and began again in term 1. At a later cold start a stand-in took the directory's floor, backed no log, and the group needed another force.

**Cause.** The floor was a position in the history that had been given up, and the new history could stay below it for ever.

**Fix.** A replica that is not admitted yet takes the term of its floor. A forced group so elects its leader in a later term, and its first entry lies beyond the floor. Nothing has to lower the floor, which a deposed leader could then do too.

**Cost.** None. If a group is forced while its replicas know only an older floor, its next cold start may need one more force, which loses nothing.

**Test.** `RejoiningTest.aGroupThatWasForcedBelowItsFloorTakesAStandInWithoutAnotherForce`, which failed before the fix.

**Review.** A second person read the change beside the later rule that a force skips terms, and found no clash. The skip begins at the floor's term.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
