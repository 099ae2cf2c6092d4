# The log that a leader keeps for a fetching follower is not counted

Reports: none. Harm: crash. State: fixed.

**Found by** its developer, in the simulation.

**How it showed.** While a follower was fetching a checkpoint and the group's objects were overwritten, a leader whose data took 47% of a heap of 8 MB had 9.6 MB live. It was not tried on real servers.

**Cause.** A leader puts off its next checkpoint for such a follower, until its log has four times the usual length. That is twice the size of the state, and `Heap` allows for half.

**Fix.** The longer logs of a server share what the data leaves of 65% of its heap (`Heap.roomForLongerLog`). Work in progress is measured against the same room, so the two together may take twice that.

**Cost.** On a nearly full heap a slow follower is overtaken sooner, and the leader then slows its log for it, as it did before.

**Test.** `BoundedMemoryTest.theLogThatIsKeptForAFollowerWhichFetchesACheckpointFits`.

**Review.** A tester filled three real servers of 256 MB to 46%, overwrote the objects at about 5 MB/s, and brought a follower back empty over a slow link. No server ran out of memory, no call failed, and a sample from each batch had its last confirmed value. At 4 MB/s the follower was back in 19 s. At 1.5 MB/s its fetch was overtaken again and again, the leader slowed to its floor of ten entries a second, which was still more than the link carried, and the follower took 149 s. The build before the fix was not run, so this does not show that these heaps needed it. The sharing among several groups was only read. Nothing was found.
