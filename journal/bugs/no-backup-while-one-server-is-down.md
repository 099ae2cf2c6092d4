# No backup can be taken while one store is down

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With one server of three down, `hawser backup` of a cluster that had outlived its history waited for five minutes, and failed.

**Cause.** To date the finished copy, it bisected the history from time 0. An expired page is refused only on the word of every store.

**Fix.** The bisection starts at the oldest time that the running stores have.

**Test.** `FollowingTest.aCopyIsDatedWhileAStoreIsDownAndMostOfTheHistoryHasExpired`.
