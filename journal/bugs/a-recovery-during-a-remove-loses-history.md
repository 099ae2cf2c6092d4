# After a recovery, `remove` does not wait for the history

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the feed.

**How it showed.** All servers crashed during a `remove` or a `merge`, and the recovery lost nothing. The removal then ended at once, and a consumer got 45 of its 150 commits.

**Cause.** A recovery founds each group on its new stores, while the history before the checkpoint stays in the former holders' folders. Only a move or a merge waited for that, and none was left.

**Fix.** The former holders start in the recovered cluster's set of stores, which keeps them from being removed. As after a merge, a running store leaves that set only once every group's holders have its history. A drained one that has yet to start is waited for while the holders have holes, until it is removed.

**Cost.** Such a cluster makes time rounds until then, even with one group, so it needs a majority of its former and present stores.

**Test.** `KeptHistoryTest.aRemovalAfterARecoveryWaitsForTheHistoryThatWasOnItsWay`, which failed before the fix.
