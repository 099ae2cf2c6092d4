# A deletion that a forced directory has lost is never finished

Reports: none. Harm: hang. State: fixed.

**Found by** a tester of the fixes for forces.

**How it showed.** The forced directory listed a share that had been deleted in the lost versions. `open` and `create` failed with "is being deleted", until somebody deleted it again.

**Cause.** The share's group had dropped it, and nothing told the directory.

**Fix.** Once all groups have been heard after a force, a leader begins the deletion of each share that the directory has in its group, and that its log has deleted. Such a share cannot be opened, so nothing more is lost.

**Cost.** In a cluster whose directory has ever been forced, each leader looks through the shares whenever they change. No format has changed.

**Test.** `ForgottenDrainTest.aDeletionThatTheDirectoryHasLostIsFinished`, which failed before the fix.

**Review.** A tester reran the first case on real stores with one replica: the name was gone from the list, and could be created. In a second run the lost versions deleted 30 shares, five of them after a move, made and deleted 20 more, and moved five that stayed. All 18 remaining shares kept their commits, and 40 shares that were then made under deleted names began empty and stayed. Nothing was found.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
