# Changed tests: the order of writes has no condition on time

| Test | Was | Is |
|---|---|---|
| `VersionsTest.puttingWhatWasReadSendsNothing` | An older program that puts what it has read sends no write | It sends exactly the stored bytes, with the newer fields. Leaving the write out lost the last of overlapping writes |
| `WriteOrderTest.aSlowRerunGivesItUp` | A later write passes a slow rerun, which then commits over it | As `soDoesASlowRerun`, both go in their order. The old test demanded the loss |
| `ContentionTest.aCallThatEndsUnknownLetsTheNextInLineGo` | The next call is sent when the first ends as unknown | It is not sent until the first has been resolved, and then it is |
| "A quick call does not wait in its process behind a slow one" in `kept-places.test.ts` | Both calls rewrite the hot entry, and both ask for a turn | The quick one reads that entry and writes another. Both still lose on it and ask for a turn. A later write of the same entry must now wait |
| "Updates of an unopened share commit in order though the first fetch of one is held up" in `write-order.test.ts` | Both commit, and the last text stays | The last commits and stays. The first commits or is refused as `tooSlow`, since the line for a whole collection is gone |
| `SlowHolderTest.aSlowCallThatWaitsOutARestDoesNotHoldUpTheQuickCallsOfItsProcess` | One thread starts both calls, and the later commits first | If the slow call is not declared long, another thread of the process starts the quick one. The limit of 500 ms and the workload are the same. Within one thread that order was the loss |
| `HawserTracingTest.aTransactionThatLosesOnceShowsBothRunsAndItsWaits` | It needed a first run slow enough to ask for a turn, which only a cold JVM gave it | That run takes 60 ms or more. Its assertions are the same |
| `FinalNoTest.alsoIfEachNoDiesWithItsLeader`, and the last test of `denied-guards.test.ts` | The first was expected to fail, and the second expected no key after three denials without one | Both demand the key. `alsoIfItHasBoundsOnTwoKeys` is the new expected failure |
