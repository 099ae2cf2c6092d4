# After a clock has gone back, a time of day lacks commits

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the feed.

**How it showed.** After a failover to a clock that was 5 s behind, `get --at` and `history --until` lacked the commit whose own stamp they were given.

**Cause.** The search stopped at the first later stamp, and files kept only their last.

**Fix.** Each file keeps the earliest and the latest stamp of its commits. A moment reaches to the last commit that was stamped by then. `since` would then have lost the later stamps before that commit, so it begins at the first of those, and the client leaves out the earlier ones. We did not make stamps rise, as one clock that was a year ahead would have spoilt them for a year.

**Cost.** Files that 0.4.0 finished lack those stamps until they have been read or scrubbed. Meanwhile they go by their own last stamp and that of the file before.

**Test.** `WholeHistoryTest.aTimeOfDayHasAllCommitsStampedByThenThoughTheClocksWentBack`, `past.test.ts`, and `PastAudit` in every seed.
