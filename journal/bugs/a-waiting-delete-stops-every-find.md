# A deletion that waits stops every `find` on a healthy group's index

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of several groups.

**How it showed.** Group 2 was lost during a commit across groups, and somebody deleted that commit's share in group 1. Lookups of values in the other shares then failed.

**Cause.** A leader turned a lookup back if it named a share whose deletion the group had logged. But the directory lists that share until its doubts have ended.

**Test.** `FindBesideAnOutageTest.itAnswersWhileADeletionWaitsForACommitInDoubt` is expected to fail.

**For users.** While the deletion of a share waits for a lost group, `find` fails on every index that covers the share.
