# `remove` ends before the new replica has the history

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the feed.

**How it showed.** Both followers of three were replaced, and each `remove` ended in seconds. The new stores then had 51 and 5 of 380 MB. When the leader lost its disk, a consumer got none of 20 commits.

**Cause.** The leader ended a move once its own store had nothing to fetch.

**Fix.** It goes by [the stores' coverage](../decisions/store/where-the-history-is-whole.md). A move ends when no wanted store lacks what another has, and most of them have said so since the wait began. A wanted store that falls silent meanwhile counts by its last word.

**Cost.** A move takes as long as the copying of the history, which is over five minutes for 32 GB. At most two groups move at once.

**Test.** `KeptHistoryTest.aRemovalWaitsUntilTheNewFollowerHasTheHistory`.
