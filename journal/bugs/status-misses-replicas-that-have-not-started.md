# `status` names no problem while an emptied server has yet to start its replicas

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the core.

**How it showed.** For a moment after a store had started with an empty disk, `status` exited with 0. A script that then stopped the next store stopped the groups.

**Cause.** A server that answered, but had no replica to report yet, was neither down nor behind.

**Fix.** A store that is not ready counts as far behind in each group whose leader has it as a voter, until it runs that replica and that may vote. The second condition came from a tester of this fix, who stopped a group while the replicas had the log but were still rejoining.

**Cost.** None.

**Test.** `SlowServerTest.statusNamesAnEmptiedServerThatHasYetToStartItsReplicas` and `andNamesItUntilThoseMayVote`, which failed before.

**Review.** A tester reran the case on real processes, and all six rounds kept committing. Polling through restarts, four emptied disks, a new store and a drain showed no false alarm. But the first fix left a gap: with 40 ms of delay on the emptied store's links, `status` named no problem for 0.1 to 0.2 s while its replicas had the log and were still rejoining. A leader that was killed then left its group without a majority, in three of three rounds. Waiting for the replicas to follow avoided that. Without the delay, five rounds did not meet the gap. That is mended.

**Review.** A tester reran the case with 40 ms of delay on the mended code. In three rounds of three, `status` named the store until no replica was rejoining.
