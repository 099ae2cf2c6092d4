# Changed tests: load

`BackToNormalTest.norStallsOne` called `starve(0)` between its restarts, which does nothing, so one store after another stayed slow. It now calls `stopStarving`. Its bound is the same, and it still fails without its fix.

`CrowdsTest.fetchesOfALargeObject` passed without its fix. It has become a row of `EveryRequestInACrowdTest`, with more fetches and a gateway apart from the store, and `CrowdedReadsTest.answersToFetchesDoNotPileUp`, which counts the bytes.

The expected failure `WaitForecastTest.soAreThousandsThatWaitForSeveralSeconds` passed by chance with its one seed. It now demands the same of twelve.

## The TypeScript client of 0.4.0 uses a WebSocket

`LeaseTest.aHolderOfTheLastReleaseKeepsItWhenItChangesItsValue`, `soonAfterAReconnectItsWriteOverALongLeaseHasAKnownOutcome` and `andCommits` play a TypeScript client of 0.4.0. A gateway now tells that from Java by its link, so their links pass for WebSockets. No assertion has changed, and two new tests play the Java client.
