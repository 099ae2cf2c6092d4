# Tests changed for the leaders' rounds, the stores' images and the leader's noes

The reader wrote none of these changes. Where a [trap](../traps) is named, it was planted, and the changed test failed.

| Test | Change | Verdict |
|---|---|---|
| `TimeRoundsTest` | It runs in a cluster of version 10, where lanes still run the rounds | As strict. No assertion changed, and `LeaderRoundsTest` and `OrderedRoundsTest` have the new way |
| `LatestTimeTest` | The cut and the leap of the clock come once the first group has voted | As strict (trap 16) |
| `OneGroupTest.aGatewayThatHasNotHeardOfTheSecondGroup…` | Such a gateway now commits at its second attempt, and was refused before | As strict (trap 80). It demands that the first attempt is turned back, and also a time above the other group's |
| `OneGroupTest.itResolvesACommitOnlyAfterATimeRound` | The resolve is unknown only while the keepers' answers are lost | As strict (trap 305) |
| `OrderOfTimesTest.aCommitThatNoMajorityHasHeardOf…` | The cut comes with the leader's telling round, and the clock no longer leaps | As strict (trap 302) |
| `OrderOfTimesTest.aLeaderThatHasMissedChangesOfTheSet…` | A leader misses the changes, and no longer a gateway | As strict (trap 79) |
| `OrderOfTimesTest.aLeaderThatHearsNoOtherStoresAnswer…`, `ReadyWithoutAMajorityTest` | They lose the answers to leaders, and no longer those to lanes | As strict |
| `OrderOfTimesTest.addSpares` | It asks for seven keepers | As strict for those stories, but they no longer run with the default. `KeepersTest` does, and shows [what five do not survive](../bugs/a-keeper-restarts-beside-a-lost-group.md) |
| `FollowersFeedTest.besideASecondGroupTheFollowersGoOnFeeding` | It demands the opposite of the old test | That is the new design. It still demands that no share is copied again |
| `TurnTakingTest.onlyAPacedLeaderIsSpared…`, `CostlyAttemptsTest` | They run without keepers | As strict. Rounds are not their subject |
| `ShareObjectsTest`, `CheckpointFolderTest`, `DecidingAheadTest`, `BatcherTest`, `RaftTest`, `DecoderFuzzer` | More seeds and cases, or a new argument | Stricter or the same (traps 164, 320, 322, 324 and 325) |
| `ParallelReplayTest` | It compares at a twentieth of the batches after the first thousand, and before at six fixed ones | Stricter. The first thousand still fill whole windows |
