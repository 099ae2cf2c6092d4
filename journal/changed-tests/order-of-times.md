# Tests that changed when sides went

The decision is in [order-without-clocks](../decisions/cluster/order-without-clocks.md).

| Test | What became of it |
|---|---|
| `OrderOfTimesTest.aGroupThatOutlivesMostStoresWaitsForThemOnlyOnce`, `twoGroupsThatOutliveHalfOfTheStores…` | `aGroupThatOutlivesMostStoresCommitsNothingUntilTheyAreBack` and `soDoTwoGroups…` demand the refusal, and what `status` and readiness say. |
| `…thoughNoMessageCanPassBetweenTheirSides` (expected to fail), `butNoViewShowsThatOnceTheCutHasHealed` | `ofTwoSidesOnlyTheMajorityCommits` demands the refusal, the order and the views. |
| `…thoughOfTheTwoStoresThatWereToldOneIsCutOff…` (expected to fail), `norIfAStoreLosesItsDiskInTheCut` | `aStoreThatHasLostItsDiskDoesNotCount…`, with an empty disk and with an old one. |
| `…thoughNewStoresHaveMadeAMajority…`, `norIfMoreStoresWereAddedOnOneSide…` | `storesThatAreAddedOnOneSideOfACutGiveItNoMajority`, with two stores and with four. |
| `…thoughOnlyTheFirstGatewayLacksAMajority…`, `norIfAClockLeapsInTheMomentInWhichItHeals` | `aGatewayThatHearsNoOtherStoresAnswer…`: the first commit no longer happens. |
| `…norWhileTheCutWorksOnlyOneWay` | `norDoesOneWhoseMessagesReachNobody`. |
| `…norToAProcessThatReachesBothSides`, `norIfAClockLeapsWhileAGatewayHearsBothSides…`, `whicheverSideThere…` | They needed commits on both sides. `aGatewayThatHearsBothSidesButPassesNothingOn…` demands that the minority has none. |
| `…norIfTheEarlierCommitIsResolvedOnAThirdSide`, `norIfACallOnAThirdSideHasReadIt`, `norIfACallThereHasWrittenOverIt`, `norIfACallHasReadItInAShareThatHasMovedThere`, `aCallThatOnlyReadsCountsAsServed…` | `aCommitThatNoMajorityHasHeardOfIsNeitherConfirmedNorResolvedNorReadByACall`. |
| `…thoughTheOnlyStoreThatBothReachHasLostPowerInBetween` | Two restarted stores of three no longer count without the third. It demands that refusal, and then the same order. |
| `…aStoreThatCannotSaveItsTimeSaysSo…` | It first waits for the store to enter the set. Else the failing disk also meets a save of the directory, which is retried only after 5 s. |
| `ClockOfAReturningSideTest` | It is `HalfOfTheStoresTest`. The stories in which one half committed, the expected failure among them, demand the refusal and then the order. The time of day may now move no time at all, which takes in `aStoreThatSeesTheOthersIgnoresItsTimeOfDay`. The id from a half that has leapt is one that was never used, as that half commits nothing. |
| `ClockOfAReturningGroupTest` | It committed with two of four stores down. It now has two of five down, and the same assertions. |
| `FarGroupTest.alsoWhileAProcessWritesThroughThatStore` | No longer expected to fail. |
| `FarGatewayTest.itsCommitsFollowRealTime` | It lost the assertion that no round ended without a majority, as none can. |
| `TimeRoundsTest` | Its eleven stories about sides are replaced by six: refusal, no confirmation, epochs, both majorities of a change, a store's version, and one group. |
| `HealedCutsTest`, `SharedCommitsTest`, the story about warnings in `LatestTimesTest`, `sides.pml`, `floors.pml` | Gone with their subjects. The simulation's oracle now demands the order of times with no excuse. |
| `ModelTest` | The check that excused a round without a majority is gone. So is the weaker check that only commuting commits may be out of order, which the strict one implies. |
| `LedgerTest` | It reads a commit's groups through `forEachSharedCommitAfter`. |
| `RecoverTest` | Its cluster grows to its two groups, so that the old set of stores has a higher version than the new. |

## Second reading

Accepted. The oracle is stricter. The check that used `Versions.commute` fired only for two writers whose times were against real time, and `checkOrderOfTimes` now rejects every such pair, in every run.
`anIdFromASideThatHasLeapt…` has only an unused id now, as no commit can be made there.
