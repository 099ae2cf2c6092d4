# The history of a share with tuple keys could not be read after a lossy recovery

Reports: none. Harm: broken promise. State: open, without a test.

**Found by** a second reading of [the check of a key's order in feeds](a-feed-reads-a-reordered-key.md), which caused it. No release had it.

**For users.** After a recovery with a loss, the history and Java feeds of a closed share with tuple keys wait and then fail, until it is reopened or unless `--as-operator` is given.

**How it showed.** Until `hawser recover reopen`, `hawser history` waited and then failed as unavailable, unless it was given `--as-operator`. A share with string keys showed its history.

**Cause.** A reader fetches the share's notes on keys, and the gateway refused every fetch of a share that a recovery had closed.

**Fix, not applied yet.** [This patch](../runs/0.6.0/waiting-fixes/a-recovered-shares-notes.patch) has it with its test, and nobody but its author has read it. A fetch that lies within those notes passes. It still takes the read right.

**Test, in the patch.** `RecoveredHistoryTest.aClosedShareWithTupleKeysShowsItsHistoryButNotItsEntries`.
