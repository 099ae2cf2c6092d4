# An added group confirms commits, and then starts again from empty disks

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the fixes for forces, as a lead.

**How it showed.** On real servers an added group confirmed commits while the directory was down. Its replicas then lost their disks, and it elected a leader without a force, until a witness stopped it after about a second. In a story without witnesses it went on, and a client that had seen its commit was closed.

**Cause.** Only the directory's floor keeps a group from starting empty. The first leader sets it, and served meanwhile.

**Fix.** An added group serves nobody until its server's directory shows that floor. The groups with which a cluster is founded do not wait. They have the same gap, if the directory fails in the moment between their first election and its news of that.

**Cost.** An added group serves a few ticks later, and not at all until the directory has been up at some time after its first election.

**Test.** `LateFounderTest.anAddedGroupConfirmsNothingWhileTheDirectoryWouldLetItStartFromEmptyDisks`, which failed before the fix.

**Review.** A tester added about ten groups on real servers amid drains, kills, freezes and cuts, and all came to serve. A drain of a founder just after the order, with the only other store dead, did not hold the group back, as no replica moves before the floor is set. The first case, with the directory down and disks lost, was only read.
