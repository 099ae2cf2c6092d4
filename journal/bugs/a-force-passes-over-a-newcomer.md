# A force lets voters with old logs pass over a newcomer that has all the data

Reports: none. Harm: lost data. State: fixed.

**Found by** the developer of [a fix](a-force-cannot-start-from-a-newcomer.md).

**How it showed.** In a story. A newcomer had caught up and had no vote yet, when all voters started on old copies of their folders. The force elected one of those, and lost 20 commits that the running newcomer had.

**Cause.** A learner added nothing to the order's floor, as it could not stand for election.

**Fix.** It now can, so it adds what it knows to be committed. In [the one case in which it still cannot stand](a-force-cannot-start-from-a-newcomer.md), the group then stays stopped, and loses nothing.

**Cost.** If that newcomer fails between the survey and the election, the group needs a second force, as it does for a voter.

**Test.** `ForcingTest.votersWithOldLogsDoNotPassOverANewcomerThatHasMore`, which failed before the fix.

**Review.** A tester put all three voters back from old copies on real servers as soon as the newcomer had applied its first entries, and restarted that too. The force went on from the newcomer, with all 50 commits. That was one run.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
