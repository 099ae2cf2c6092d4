# Tests that the feed's fixes changed

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** As strict, apart from two that follow new rules. A sole replica whose history hangs need no longer commit. And `SimulatedRecovery` does not compare the bytes of segments that stay in the folder, but a consumer now reads those.

## A second reading of earlier changes

| Change | Verdict |
|---|---|
| [A disaster waits for a stop](a-disaster-awaits-a-stop.md) | **Looser in one point, and rightly so.** A stop had 5 s by accident, and now has the manual's 18 s. They count from the healing, so a stop that began earlier may pass with more. No oracle, fault or limit on readiness has changed, and a run with no such server draws the same |
| [A forger stops with its application](a-forger-stops-with-its-application.md) | **As strict.** The judge is the same. Only a forgery that would begin after the workload's end is left out |
| Drawn shapes have a tiny backlog; the disk can fail one file's sync | **Stricter:** they only add cases |
| `EndlessDeletesTest` with a history of 32 MB | **It was looser.** Its limit came from the folder's greatest size, which included what the history had beyond 32 MB between two trimmings. It now leaves the history's files out on both sides, as before there were any, and limits those apart |

## Changed since

| Test | Change |
|---|---|
| `FeedBurstTest.aHistoryThatHangsOrHasNoRoomIsGivenUpAndCommitsGoOn` | The case without room is unchanged. A history that hangs is no longer given up, so `aHistoryThatHangsLosesNothingAndAnotherReplicaTakesTheLead` demands every commit, the same bound on the heap, and with three replicas progress in 6 s where it allowed 36. A sole replica must now wait |
| `FeedTest.noCheckpointCutsTheLogAfterASyncOfTheHistoryHasFailed` | It is renamed, and also fails a write |
| `FeedTest.aRecoveredClusterKnowsItsConsumersAndTellsThemThatItLacksTheEarlierHistory`, `aFeedThatLivesThroughARecoveryGivesPositionsOfTheNewCluster`, and the last in `feed.test.ts` | They demanded the gap, and the new cluster's id. Their successors demand every commit from running and restarted consumers over two recoveries, the gap after a lossy one, and that another history's positions are refused |
| `SavedFoldersTest.aRecoveryFindsEverythingToo` | It demands the whole history where it demanded the gap |
| `SimulatedRecovery` | Each old file must still reach the subfolder unchanged, unless it is a segment that stays in the folder |
| `Disaster` | It also has a consumer, which must get everything after a lossless recovery, and an error after a lossy one |
| `WireVectorsTest`, `wire-vectors.test.ts`, `ScriptedCatalog` | They supply a new field and a new method |

`MirrorTest.theRowsAddUpToTheYardsWhateverIsWrittenAndDeleted` begins with one more yard, whose container is older than the consumer. Its other steps and its assertion are unchanged.
