# After a force, a target confirms commits on a share that has yet to arrive, and then halts

Reports: none. Harm: lost data. State: partly fixed.

**How it showed.** Seed 3 of `HostileClientsTest` halted a server with "share 5 arrives in a group that serves it". An honest process can do the same.

**Cause.** It came with the [fix for moves after a force](a-force-empties-a-share-that-had-moved.md). A forced source seals a moving share at once, and gateways follow the seal. If the target had not logged a first piece by then, it had no note of the share, and took it for an empty one of its own.

**Fix.** A leader turns away an attempt on a share of which its group has no trace, if the directory says that another group created it.

**Cost.** One more look-up for each share of an attempt.

**Test.** `LostMoveTest.aTargetConfirmsNothingBeforeTheFirstPieceOfAShareThatWasSetAside`, which failed before the fix. The fuzzer's seed passes.

**Review.** A second person showed that the bug remains if the target's copy of the directory lacks the share altogether. `LostMoveTest.norDoesOneWhoseCopyOfTheDirectoryLacksTheShare` is expected to fail.
Next, let such an attempt wait until the copy knows the share. To vote no at once would turn away the first commits on new shares. By reading, no honest attempt is turned away now.

**For users.** If a group is forced while a share is moving to a server that has not yet heard of that share, that server can accept a commit, lose it and halt.
