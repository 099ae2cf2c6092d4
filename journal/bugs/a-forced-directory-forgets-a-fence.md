# A forced directory forgets a fence

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of forces.

**How it showed.** An id resolved as *nothing written*. The directory alone was then forced to go on from a replica that had missed that, and a group was added. The id committed there.

**Cause.** A new group needs group 1's vote for ids up to the highest birth that the directory has fenced. A fence makes no new version, so nothing showed that the force had lost one.

**Fix.** Each ledger keeps the highest birth that it has fenced. Once the directory has been forced, each of its leaders asks group 1 for that, through its log, and fences it before it adds a group. So an answer that has been given holds whatever the clocks say.
The leader fences its own present too. That alone covers a resolution which passed the directory before the force, and reaches group 1 only after the question. Its gateway would have to stand still for the whole force.
A restore also asks whether any id has been fenced. By reading, a lost fence cannot mislead it: every force skips ids for shares, and a cluster that has used any refuses a restore.

**Cost.** After a force of the directory, groups can be added only while group 1 has a leader, and that takes one repeat longer. `AskFenced` between servers is new, and a group's checkpoint has one more number.

**Test.** `LostFenceTest`, whose two stories failed without the question, and `LedgerTest.theHighestFencedBirthOutlastsItsRecordAndACheckpoint`. No story sets the clocks apart.

**Review.** A tester repeated the first case once on real servers. The attempt aborted, and the id resolved as *nothing written* both times. Nothing else was tried.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
