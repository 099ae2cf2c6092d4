# A drained store's old files make readers start before a hole

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the feed.

**How it showed.** `history` and new consumers printed one commit, and failed as not retained.

**Cause.** The drained store still had the history from time 0, and the gateway took its page for the start of a whole history.

**Fix.** In [the stores' coverage](../decisions/store/where-the-history-is-whole.md), a former holder's files count only if a holder will fetch them.

**Test.** `WholeHistoryTest.theOldFilesOfAFormerHolderAreNotTheStartOfTheHistory`.
