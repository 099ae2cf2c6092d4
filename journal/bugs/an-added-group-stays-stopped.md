# A group that was added amid faults stays stopped, with all its replicas up

Reports: none. Harm: hang. State: fixed.

**Found by** the simulation.

**How it showed.** In the harsh seed 1029000919, groups were added while servers were suspended and one lost its disk. After the healing, group 3 had no leader for a minute, although all its replicas were up.

**Cause.** A founder told the directory that it was starting its replica, and was then suspended, while the other two started the group. It lost power before it had seen a term.
At its next start, its empty log looked like a disk that had been replaced. One other server really lost its disk, and so two of three counted as incomplete.
[The fix for late founders](a-late-founder-counts-as-a-lost-disk.md) held only for the run that got the directory's answer.

**Fix.** A founder reads a fresh directory. If that says that it has never started, it notes in its log that this disk is the group's original one, and only then tells the directory. An empty log with that note has lost nothing.

**Cost.** One more flag in the state that each record of the log carries. An added group starts one read of the directory and one fsync later.

**Test.** `LateFounderTest.aFounderThatRestartsBeforeItHasHeardOfItsGroupDoesNotCountAsALostDisk`, which failed before the fix. `itDoesOnceItsDiskHasBeenReplaced` guards the fix itself. The story takes the place of the seed in `SeedsTest`, which any change to a message turns into another story.

**Review.** A second person read the change. A snapshot from between the note and the first term passes for a disk that has lost nothing, but so does [any other snapshot](old-copies-start-a-stopped-group.md), and the same witnesses object to it. 1,200 random runs that add groups amid restarts, new disks and forces left none stopped.
