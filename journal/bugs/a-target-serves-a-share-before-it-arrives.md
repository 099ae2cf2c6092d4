# After a force, a target confirms commits on a share that has yet to arrive, and then halts

Reports: none. Harm: lost data. State: fixed.

**Found by** the simulation.

**How it showed.** Seed 3 of `HostileClientsTest` halted a server with "share 5 arrives in a group that serves it". An honest process can do the same.

**Cause.** It came with the [fix for moves after a force](a-force-empties-a-share-that-had-moved.md). A forced source seals a moving share at once, and gateways follow the seal. If the target had not logged a first piece by then, it had no note of the share, and took it for an empty one of its own.

**Fix.** With each attempt, the gateway names the shares that were created in another group. The leader turns the attempt away if its log has no note of one of them. So nothing rests on the leader's own copy of the directory.

**Cost.** One more list in `Validate`, `Check` and `Recheck`, which is empty unless a share has moved.

**Test.** `LostMoveTest.aTargetConfirmsNothingBeforeTheFirstPieceOfAShareThatWasSetAside` and `norDoesOneWhoseCopyOfTheDirectoryLacksTheShare`, which failed before the fix.

**Review.** The first fix asked the leader's copy of the directory, and a second person showed that the bug remained if that copy lacked the share. A third read the present fix and ran 1,500 harsh seeds, and it held.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
