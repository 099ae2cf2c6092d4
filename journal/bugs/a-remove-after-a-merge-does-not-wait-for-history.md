# After a merge, `remove` does not wait for the retired group's history

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the feed.

**How it showed.** The retired group's servers were removed right after a merge. The survivors kept 8 to 34 of 94 MB, and a consumer got none of the last 20 commits.

**Cause.** Only the move of a replica waited for history, and those servers had no replica left.

**Fix.** A server is removed only once it has left the set of stores. The directory's leader now lets no running store leave that set, and does not empty it, until group 1's stores have the retired groups' history. `merge` and `drain` wait for that too. We did not put off the retirement itself, as an ended group answers no reader until it is retired.

**Cost.** Until the history has been copied, commits still need a majority of all stores, as before the merge. The command takes at least five seconds longer.

**Test.** `KeptHistoryTest.aRemovalAfterAMergeWaitsForTheRetiredGroupsHistory`.
