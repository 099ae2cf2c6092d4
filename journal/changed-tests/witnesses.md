# Changed tests: incomplete replicas, witnesses and bookmarks

The rules are in [votes and witnesses](../decisions/replication/votes-and-witnesses.md).

## An incomplete replica has no vote

| Test | Was | Is |
|---|---|---|
| `DamageTest.oneDamagedReplicaAtATimeNeverStopsAColdStart` | A cold start goes on with one damaged log | `oneDamagedReplicaStopsAColdStart`, with three and five replicas. `oneDamagedReplicaAtATimeIsMendedWhileTheOthersRun` keeps the old assertions |
| `DirectoryTest.anEmptyStandInLetsTheGroupsStart` | They start | `anEmptyStandInDoesNotLetTheGroupsStartAndStatusSaysWhatDoes`. The old assertions follow once the server has its own folder back |
| `RejoiningTest.aWipedReplicaDoesNotHelpALaggingOneToLead`, `MovingTest.newDisksCannotReviveTheGroupBeforeItsMoveHasSettled`, `DirectoryTest.emptyDisksThatHearOnlyFromTheAbsenteeDoNotHelpItEither` | Ended with an election that counted the empty disk | Demand that none succeeds, give the disk back, and end as before |
| `MovingTest.aColdStartGoesOnThoughMembersChanged…`, `TwinTest.aRestartedReplicaThatNeverHeardOfTheStandIn…` | Used an empty disk's vote to reach their state | Use a snapshot's vote, with the same assertions |
| `LateFounderTest`, the first three | A second empty disk showed whether the late founder counted as lost | A plain restart shows it now |
| `DisksLostInTurnTest` | A false alarm beside a second old disk would stop the group | A false alarm alone would |
| `DataFolderTest.aGroupWaitsForTheOnlyReplicaThatHasItsLastCommits` | `status` says to start the server | It names the empty disk, as starting the server no longer helps |
| `DataFolderTest.copiedFolders…`, `DamagedLogsTest.serversThatAllDroppedLogStopAndSaySo` | | The words of `status` |
| `DurabilityTest`, the two about a forgetful replica | The server that remembers was killed | It is frozen, as its restart would need the third vote |
| `StormTest`, the seeds, torture and the audit | A lost disk always healed | The same faults. If a group then needs that vote, the lost disk is given back or the loss is hidden, and all the old demands follow. Outside the storms, that happens only once `status` says "stays stopped". After a lost disk, the seeds allow 30 s for both |

## A lost bookmark stops the group

| Test | Is |
|---|---|
| `LostHistoryTest.aGatewayThatRunsOnServesOnlyWhatSurvived` | `aGatewayThatRunsOnStopsTheGroup` |
| `…aProcessThatRunsOnIsClosed…`, `theLossOfASingleMomentIsNoticed` | `aProcessThatRunsOnStopsTheGroupThoughEveryServerWasRolledBack` |
| `…aProcessThatReturnsLate…IsClosed`, `…HoursAhead…IsClosed`, `aDownloadDoesNotGoOnFromWhatWasLost` without a move | The same stories, which demand that the group stops, durably |
| `…aProcessThatSawNothingOfTheLossCarriesOn`, `aProcessBuildsNothingOn…`, `aDownload…` with a move | The gateway is rolled back too, and other processes die, since they would stop the group |
| `…aBoxIsNeverInTwoSlots` | `RollbackTest`. No process may count twice to one number, which is what building on a lost commit would do |
| `ForkedDirectoryTest.aProcessDoesNotResumeAnotherShare…`, `aCopyThatIsOlderThanAllEras…` | The process keeps its own copy and is disconnected, where it was closed. The first also demands that group 0 stops |
| `ForkedDirectoryTest.aNewerGateway…`, `aGatewayThatHasYetToHear…`, all of `LateWitnessTest` | The writer dies, so that the story's server is still the only witness |
| `lost-history.test.ts`, "a process whose copies hold what the cluster has lost is closed" | Removed with the code `LOST_HISTORY`. The other test demands that signatures are handed back |
| The wire's vectors, `ShortcutTest`, `shortcuts.test.ts`, `CommitsTest`, `HostileMessages` | Bookmarks have signatures |

## Witnesses are awaited

| Test | Is |
|---|---|
| `SoleVoterTest.itStopsAtItsFirstContact…` | `itServesNothingBeforeItsFirstContact…` |
| `HalfOfTheStoresTest.neitherSideOfASplitCommitsAlsoAfterARestart` | It waits for the process to reconnect, as the restarted half has had no leader |
| `FormerVoterTest` | The replica has not even started, where it was rejoining |
| `LateWitnessTest.oneOldVolumeStopsNothing…` | The late witness is a gateway, as the stores are now awaited |
| `LateWitnessTest.itDoesSoIfOnlyOneVolumeIsOld…` | `oneOldVolumeBesideAnEmptyDiskAndAnAbsenteeNeedsNoWitness` |

## The expected failures

| Test | The cure | The edge |
|---|---|---|
| `LostFilesTest.oneOldSnapshotAndOneEmptyDiskStopTheGroup` | Passes unchanged | |
| `LostFilesTest.oldSnapshotsOfAllVolumesStopTheGroup` | `LostHistoryTest.aProcessThatRunsOnStopsTheGroup…` | `LostHistoryTest.aProcessThatSawNothingOfTheLossCarriesOn` |
| `SoleVoterTest.itStaysStoppedThoughNoServerRemembersMore` | `itStopsThoughOnlyAProcessRemembersMore` | `itServesTheOldStateIfNobodyRemembersMore` |
| `LateWitnessTest.itDoesSoThoughThePowerFailsBeforeTheWitnessHasSavedAnything` | `butTheProcessThatMadeTheCommitIsOne` | `aServerThatLosesPowerBeforeItHasSavedAnythingIsNoWitness` |
| `MovingTest.volumesThatAreAllRolledBackDoNotReviveTheGroup…` | `AwaitedWitnessTest` | `ForkedDirectoryTest.aRevivedClusterStopsAtItsFirstContactWithANewerServerAndDestroysNothing` |

## Second reading

Accepted, with two things that are weaker:

- The seeds, torture and the audit give a lost disk back whenever `status` says "stays stopped", and never ask whether that is true. A group that stopped for no reason after a lost disk would pass there. Only the storms, which work the need out themselves, and the stories would notice.
- Torture and the audit never run `hawser recover`, so on real processes only `RecoverTest` in `cli` holds the second half of promise 6.

The three stories with a move silence the former group, and so never showed what [a process sees when that group is in reach](../bugs/a-moved-share-outlives-its-stopped-group.md). That is now an expected failure.
