# A forced group uses a term of its lost history again

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the author of f880c2ac, while working on other fixes.

**How it showed.** A leader crashed, and the other two servers committed in the next term. Then one of those was down and the other had an empty disk, and the group was forced. When the absent server came back, it applied the lost commits as a follower, and so held other data than its group.

**Cause.** The forced group elected its leader in the next term that it knew of, which the lost history had used from the same index. Entries with the same term and index pass for the same, so no comparison showed that the logs had parted.

**Fix.** A replica that obeys a force skips between 20,000 and 40,000 terms, chosen at random. It also goes that far beyond the term of each replica that it first meets in an election. A lost history would have to have had as many elections, or a force of its own that chose nearly the same number.

**Cost.** Terms look large after a force. They end at 2^30, which leaves room for over a thousand forces. A forced election may take a few more rounds.

**Test.** `LostFilesTest.aForcedGroupDoesNotUseATermOfTheHistoryThatItLost`, which failed before the fix.

**Review.** A second person forced one group three times, in four ways and twelve seeds each. That broke the first fix in 21 of the 24 runs in which the old leader was cut off and not restarted. That leader keeps its vote and ignores the order, and the empty replica skipped from term 0, which after an earlier force may not reach the group's term. With the rule for replicas that it meets, all 48 runs pass, as do 500 harsh seeds. `LostFilesTest.aSecondForceThatOnlyAnEmptyReplicaObeysDoesNotUseALostTerm` failed before.

**Review.** A third person took the rule for replicas that it meets out again, and that story still passed, as the order now carries the term of the best surveyed log. The rule stays for a replica whose term is far beyond its log. `LostFilesTest.aForceDoesNotUseALostTermThatFollowsOneWhichNoSurveyedLogShows` holds that case, and has two leaders in one term without the rule.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
