# A consumer skips new commits after all volumes were rolled back

Reports: a review. Harm: lost data. State: fixed.

**Found by** the author of the history.

**Cause.** Such a cluster uses its lost times again, and a position was only a time.

**Fix.** [A position names the last commit before it](../decisions/host/history-through-recoveries.md), and each page checks that.

**Test.** `FeedTest.aPositionIsRefusedIfTheCommitsBeforeItHaveChangedInARollback`.
