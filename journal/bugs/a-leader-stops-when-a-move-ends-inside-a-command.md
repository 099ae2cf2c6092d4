# A healthy leader stops its replica when a move ends inside a long command

Reports: the simulation. Harm: broken promise. State: fixed.

**Found by** seed 92001236 of the simulation, at f481097f.

**How it shows.** Nine seconds after the last fault, a replica moves to a new store among large commits. The group's leader then says that it has gone on from an old copy, and stops its replica. Another leads, and nothing is lost, but the status warns of lost commits and never settles.

**Cause.** A large command fills several entries. The watermark that ends a move is the last entry that the leader has applied, which can lie within such a command. `hasApplied` went by the place at which a checkpoint could be taken, which lies before the command. So until the command's end the leader seemed to lack its own watermark, and a leader that lacks it and has a majority stops.

**Fix.** `hasApplied` goes by the same index as the status. So does the answer to a leaving replica that asks whether the group has its commits, which the mistake had only delayed.

**Cost.** None.

**Test.** `MovingTest.aLeaderHasAppliedWhatItsStatusSaysAlsoInsideALongCommand` fails without the fix. We also tried a story that begins large commits as a drain ends, but it missed the moment in twelve runs.
