# A deletion that waits stops every `find` on a healthy group's index

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** Group 2 was lost during a commit across groups, and somebody deleted that commit's share in group 1. Lookups of values in the other shares then failed.

**Cause.** A leader turned a lookup back if it named a share whose deletion the group had logged. But the directory lists that share until its doubts have ended.

**Fix.** A leader leaves out a share whose deletion it has logged, as a fetch already calls it deleted. The answer holds only from the time at which the index dropped the share, so it cannot be joined with an earlier answer of another group. The same holds if the directory goes down in the middle of a deletion.

**Cost.** None.

**Test.** `FindBesideAnOutageTest.itAnswersWhileADeletionWaitsForACommitInDoubt` failed before the fix.
