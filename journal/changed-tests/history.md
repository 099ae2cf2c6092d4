# Tests that the history changed

| Test | Change |
|---|---|
| `CostlyAttemptsTest.anAttemptThatCostsTooMuchIsDeniedWithoutEnteringTheLog` | A group's first leader logs `BeginHistory` beside `BeginEra`, so the test allows that too. It still allows nothing of the attempt but its denial |
| `FormatsTest`, `Specimens`, `WireVectorsTest`, `wire-vectors.test.ts` | They also cover the new messages and blocks |
| `LargeSharesTest`, `ScriptedCatalog` | They supply a new field and a new method |
| `DirectoryTest.aNewGroupTakesNoIdThatWasResolvedBeforeIt` | A new group's `bornAfter` was exactly the highest fenced birth. It is now also at least group 1's time at the growth, so the test fences a birth from just before the growth, and demands a value between that and the growth's end. `OldIdInANewGroupTest` is unchanged |
| `MonitoringTest.theDashboardAndTheAlertsNameOnlyMetricsThatExist` | It first creates a consumer, as one alert reads a metric that each consumer has |
| `EndlessDeletesTest` | The history keeps deleted objects, so its cluster sets `history.size` to 32 MB beside its other short retentions. Its limits are unchanged, so it now also demands that this size holds |
| `FeedTest.aSoleReplicaTakesItsHistoryAlongBeforeItsServerMayGo` | It removes the server, which also cuts it off, where it only drained it, and has twenty times the history |

## In 0.5.0

| Test | Change |
|---|---|
| `FeedTest.disksThatFillUpCostHistoryAndNoCommit`, `FeedBurstTest.aHistoryThatHasNoRoomIsGivenUpAndCommitsGoOn` | They demanded [the loss of unread history](../bugs/a-full-disk-drops-unread-history.md). Under new names they first remove their consumer, and demand the same as before. `KeptHistoryTest` has the case with a consumer |
| `FeedTest.aConsumerThatARecoveryHasLostStartsAsANewOneAndIsToldOnlyIfItHasKeptItsPosition` | It demanded [the silent start](../bugs/a-lost-consumer-starts-anew.md). As `aConsumerThatARecoveryHasLostIsToldOfTheGap` it demands the error, and then all that it did before |
| `FeedTest.aTimeOfDayBeforeAHoleThatIsAboutToBeFilledIsFound` | It demanded a wait for the earliest time of day, which asks for the history's start. The stores' coverage now answers that at once, so it demands the right answer at once, and the wait for a time a millisecond later |
| `FeedAudit` | It compares a snapshot with the feed up to that snapshot's time, and newly demands that the snapshot is as late as the feed was. See below |
| `PastAudit` | It also demands that a time of day has every commit that was stamped by then |

**Seed 53007863 (K3) was the judge's fault.** A forger's call had waited seven seconds for its id to be adopted, and committed at the time 26212002. The judge's reader had caught up at 26208001, and the snapshot was taken after that commit, but before the reader's next page.
This was the third such straggler, so the judge no longer needs a quiet cluster for that comparison. The workload is the same. `WholeHistoryTest.theFeedAddsUpToTheSharesWhileCommitsGoOn` fails with the old judge.

`WholeHistoryTest.oneEarlyStampAddsNoLaterCommitToAMoment`, as an expected failure, demanded a moment that lacks a commit of the same share with an earlier stamp. That contradicts `aTimeOfDayHasAllCommitsStampedByThenThoughTheClocksWentBack`. It now demands the unchanged moment for another share, and a refusal for the same one. Tests that called `Feeds.timeAt` call `MomentSearch.timeAt`, with the same assertions.

`wire-vectors.test.ts` leaves out the vector of `RestoreConsumer`, a new message that the TypeScript client never sends.

`PastAudit` also rejects a moment that reaches too far. It accepts a refusal only if the stamps went back by more than 10 s, and the error names the right time.

`FatesTest` lists consumers as restored, and two tests of `ContinuousBackupTest` have gained assertions on them.

`KeptHistoryTest.aRemovalAfterARecoveryWaitsForTheHistoryThatWasOnItsWay` was meant to start the former holders 20 s late, but the installation had already started them. It now kills them first. Its assertions are the same, and it passed with no change to the product.

`FullDisksTest.soDoesARecoveryOfWhatOthersKeepForAConsumer` is no longer expected to fail, and also demands that the consumer gets every commit.

## Since opening a feed creates no consumer

A reader who wrote none of these changes judged them. "Fails" means that it was run with its fix taken out.

| Test | Verdict |
|---|---|
| `FeedTest.aConsumerThatARecoveryHasLostIsToldSo` | Stricter: the consumer is told before it reads anything |
| `FeedTest.alsoIfItReturnsOnlyAfterTheGapHasExpired` | It was an expected failure, and also tries the message of 0.5.0. It fails, as does `InheritedConsumersTest` |
| `WholeHistoryTest.aSnapshotFromBeforeARollbackIsRefusedAfterIt` | As strict, as no call takes a bare time. It fails |
| `LineageTest` | The old case can no longer arise, and a second test keeps the demand on what older releases left. The first fails, as does `CreatingConsumersTest`'s case of a recovered cluster |
| `LateWitnessTest`, the rollback with no witness | It demands the documented limit, with the exact keys |
| `CommandsTest` | Stricter, as it also deletes two shares by their ids |
| `RecoverTest` and `ContinuousBackupTest`, the lost consumer | Looser: they had an operator help the backup. [The system is mended](../bugs/a-continuous-backup-stops-without-its-consumer.md), and the help is gone |

The new tests of racing creators, of an earlier share of a name, and of a folder without times of birth fail too.
