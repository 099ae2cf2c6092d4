# A quiet cluster refuses the recent past after a merge

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the feed.

**How it showed.** Once the retired group's files had expired, even `get --at now` was refused.

**Cause.** Idle batches are joined, and a moment within them is found at their start. That lay before the merge, when the retired group still had commits.

**Fix.** Group 1 writes its idle batches out once they have passed the end of a retired group. So later moments are found after that end.

**Test.** `WholeHistoryTest.aQuietClusterServesTheRecentPastOnceAMergedGroupsHistoryHasExpired`.
