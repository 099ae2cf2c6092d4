# The log that a leader keeps for a fetching follower is not counted

Reports: none. Harm: crash. State: fixed.

**Found by** its developer, in the simulation.

**How it showed.** While a follower was fetching a checkpoint and the group's objects were overwritten, a leader whose data took 47% of a heap of 8 MB had 9.6 MB live. It was not tried on real servers.

**Cause.** A leader puts off its next checkpoint for such a follower, until its log has four times the usual length. That is twice the size of the state, and `Heap` allows for half.

**Fix.** The longer logs of a server share what the data leaves of 65% of its heap (`Heap.roomForLongerLog`). Work in progress is measured against the same room, so the two together may take twice that.

**Cost.** On a nearly full heap a slow follower is overtaken sooner, and the leader then slows its log for it, as it did before.

**Test.** `BoundedMemoryTest.theLogThatIsKeptForAFollowerWhichFetchesACheckpointFits`.
