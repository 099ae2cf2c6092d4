# A force cannot start a group whose only log is a newcomer's

Reports: none. Harm: hang. State: fixed.

**Found by** a reviewer of the fixes for forces.

**How it showed.** In a story. A newcomer had caught up and had no vote yet, when all three voters lost their disks. The force was accepted, and no leader came.

**Cause.** The empty voters [back no log below the order's floor](a-force-passes-over-the-best-log.md), and a replica that is no voter by its own log never stands. The guide's way out is to empty the newcomer's folder, which gives up the only copy.

**Fix.** A replica with the best surveyed log and no vote stands for election if, for the long wait of a force, no voter tells of a log that reaches the order's floor. It assumes the voters of its log and itself (`Raft.assumeMembers`), which is the step that its leader would have taken next.
If those voters are odd in number, each of its majorities includes one of theirs, so no voter that is out of reach can lead beside it. Assuming the wanted voters, as was first proposed, gives two leaders.
A newcomer that has never restarted obeys the order too, and stays admitted.

The log has an even number of voters while two replicas of a group move at once, from the first one's promotion until an old voter's removal. With voters 1 to 4, newcomer 5 could win with 1 and 2, while 3, out of reach and with the removal of 1 in its log, wins with 4.
So could another newcomer. It therefore stands only if every other member has told it of a shorter log, or of the same log and a higher id. No voter's log reaches the order's floor, so none of them can be elected.

**Cost.** Such a group starts 4.5 s after the order. With an even number of voters, all its members must run, if only with empty disks. The newcomer now [raises the order's floor](a-force-passes-over-a-newcomer.md).

**Test.** `ForcingTest.aGroupStartsThoughItsOnlyLogIsANewcomers`, `suchAGroupFinishesItsMoveThoughTheNewcomerRestartsAtAnyMoment`, `oneOfTwoNewcomersThatHaveRunOnStartsTheGroup` and the simulation's `ForcingTest.aGroupGoesOnFromItsNewcomerWhenAllVotersHaveLostTheirDisks` failed before the fix.
`aNewcomerDoesNotLeadBesideAVoterThatItCannotReach` fails if the wanted voters are assumed. 1,500 random runs with one or two newcomers, hidden voters, cuts, restarts and more forces lost nothing, and all ended their moves.
`soDoesTheSecondIfTheFirstHasJustGotItsVote` was the expected failure for an even number of voters. It and two more stories of that case failed before its fix, which was not tried in random runs or on real servers. The Spin models have no forces.

**Review.** A tester emptied the disks of all voters on real servers as soon as the newcomer had applied its first entries, once with three replicas and once with one. Both times the newcomer took a vote after the force, and all 50 commits were kept. Two newcomers, and voters out of reach, were only read.

**Review.** A tester read the rule for an even number of voters and found no fault, but could not hold real servers in that state in three tries. In a fourth run, with the second of two moves under way, all servers but its newcomer lost their disks, and the force kept all 50 commits.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
