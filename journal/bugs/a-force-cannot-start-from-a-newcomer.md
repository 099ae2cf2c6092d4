# A force cannot start a group whose only log is a newcomer's

Reports: none. Harm: hang. State: open.

**Found by** a reviewer of the fixes for forces.

**How it showed.** In a story. A newcomer had caught up and had no vote yet, when all three voters lost their disks. The force was accepted, and no leader came.

**Cause.** The empty voters [back no log below the order's floor](a-force-passes-over-the-best-log.md), and a replica that is no voter by its own log never stands. The guide's way out is to empty the newcomer's folder, which gives up the only copy.

**Fix.** None was tried. Let a forced learner with the best surveyed log assume the wanted voters (`Raft.assumeMembers`), but only if no replica that votes has a log which reaches the order's floor.
Otherwise its majority and that of the logged voters need not overlap, and there could be two leaders.

**Cost.** None.

**Test.** `ForcingTest.aGroupStartsThoughItsOnlyLogIsANewcomers` is expected to fail.

**For users.** If all voters of a group lose their data while a new replica is catching up, `force-rejoin` cannot start the group from that replica's copy; it starts only once that server's folder has been emptied.
