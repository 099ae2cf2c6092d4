# The history of a share with tuple keys could not be read after a lossy recovery

Reports: none. Harm: broken promise. State: fixed.

**Found by** a second reading of [the check of a key's order in feeds](a-feed-reads-a-reordered-key.md), which caused it. No release had it.

**How it showed.** Until `hawser recover reopen`, `hawser history` waited and then failed as unavailable, unless it was given `--as-operator`. A share with string keys showed its history.

**Cause.** A reader fetches the share's notes on keys, and the gateway refused every fetch of a share that a recovery had closed.

**Fix.** A fetch that lies within those notes passes. It still takes the read right.

**Test.** `RecoveredHistoryTest.aClosedShareWithTupleKeysShowsItsHistoryButNotItsEntries`.

**Review.** A second person read the change, and found no fault.
