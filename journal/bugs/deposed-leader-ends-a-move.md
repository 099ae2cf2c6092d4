# A deposed leader ends a move, and a server that still votes is removed

Reports: H3. Harm: lost data. State: fixed.

**Found by** the reviewer of the host.

**How it showed.** A leader slept while its group moved from servers 1, 2 and 3 to 1, 2 and 4, and was ordered back. It woke, found that its old voters were the wanted ones, and reported the move as done.
Server 4 was removed while it voted. Confirmed commits were then on one disk alone, and one restart stopped the group for good.

**Cause.** `ReplicaSupervisor` sent `Settle` on the strength of its own role and voters. Nothing showed that it still led after it had read the directory.

**Fix.** After reading the directory, the leader logs an empty command, and settles only once that has been committed in the same term, and the voters are still the wanted ones.
It also changes no voters by a directory that it asked for in an earlier term.

**Cost.** One more round of the group's log for each move, and for a group's first start. The logs now hold empty commands.

**Test.** `RemovingAServerTest.aLeaderThatHasBeenDeposedEndsNoMove`, which failed before the fix.
The first reproduction depended on a race of a few milliseconds, and had stopped showing the bug once orders took a step longer. This story holds the move open instead, and demands directly that the voter is not removed.

**Review.** A second person read the fix for an earlier empty command taken for the proof, and a late copy of `Settle`, and found no fault.
