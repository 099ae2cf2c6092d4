# After leaping past the start of a follower's log, a new leader asks about every entry

Reports: a tester. Harm: hang. State: fixed.

**Found by** reading [the leaps](a-new-leader-writes-a-checkpoint-for-a-follower-that-lags.md), before any release had them.

**How it showed.** In a young group, a follower had 16 entries that were never committed, and lacked 1,500 others. The new leader needed 1,507 round trips to find where their logs agree.

**Cause.** Each leap goes twice as far back, and the last went to index 0. The link took that for a leap that had been acknowledged, so it neither leapt again nor offered a checkpoint.

**Fix.** A follower that has acknowledged nothing counts as far behind, and gets a checkpoint once the leaps have failed.

**Test.** `FarBehindTest.oneMostOfWhoseEntriesWereNeverCommittedIsNotAskedAboutEach`.
