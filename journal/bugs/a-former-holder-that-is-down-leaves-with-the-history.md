# After a merge and a growth, a store that is down leaves with the merged group's history

Reports: a review. Harm: lost data. State: fixed.

**Found by** a reader of the code that hands the history over.

**How it showed.** A cluster was merged into one group, and grew again before group 1's stores had fetched the retired group's history. Its former holders were being drained or removed, and went down. They left the set of stores at once, so their removal ended without a wait, and that history was lost.

**Cause.** Only its place in the set of stores keeps a former holder in the cluster. With several groups, the history was checked only before a running store left the set, and silent stores counted only while there was one group.

**Fix.** The history is checked before any store leaves the set. Silent stores count whenever one of them is to leave, but only for a hole after the start of group 1's own history, so a merge holds nothing up beyond the retention. If the set has no running majority, a store that is down still leaves at once, as nothing commits until it has.

**Cost.** In a cluster that has been merged or recovered, a dead store stays in the set until its successors have fetched their history. With one replica, and a hole in a retired group's history, it must be started before it can be removed, if need be with an empty disk.

**Test.** `KeptHistoryTest.alsoIfTheClusterHasGrownAgainAndTheFormerHoldersAreDown`. Both cases fail without the fix.
