# Eased tests that were restored

A review of 0.6.0 found tests that had been eased, two of them with no record. The reader here wrote none of the easing.

| Test | Change | Result |
|---|---|---|
| `StarvedClusterTest` | It has its latency of 5 ms again, and its spells of 120 s | One case failed, and [the system was fixed](../bugs/a-starved-store-keeps-its-lead-under-light-load.md) |
| `LateWitnessTest` | `theGroupStopsThoughNoWitnessHasSavedTheLostCommit` is back, as an expected failure. The test that had replaced it no longer demands the loss, or that `status` names no problem | [Open](../bugs/a-rollback-without-a-witness.md) |
| `RevocationsTest` | `aGatewayThatIsCutOffWithAGroupServesNoRevokedToken` is back, as an expected failure. The test that had replaced it no longer demands that the revoked token commits | [Open](../bugs/a-cut-off-gateway-serves-a-revoked-token.md) |
| `TortureCommandTest` | It no longer passes `--busy-machine`, and that option is gone | It passes |
| `SlowGatewayTest` | `onePauseMovesNobodyWhoIsIdle` has the idle case at all three timings, as an expected failure | [Open](../bugs/a-short-pause-moves-idle-processes.md) |
| `LargeTransactionTest` | It forbids an election on real servers again | It passes |
| `DamagedLogsTest` | It asks for the status eleven times at most, while servers are still starting, and then demands that all answer. A failure keeps the logs | It passes |
| `BackupTest.aRestoreSlowsDownForServersWithLittleMemory` | A failure keeps the restored cluster's logs | It passes |
| `ReaderOfLargeSharesTest` | It runs both with its writer, which had been dropped, and without | It passes |
| `WorkersTest` | Its two recipes follow the cookbook's | Its old cases are unchanged |

`ReadmeTest` and the guide's two programs keep the default deadline of 10 s on real servers.

## Two changes that only their authors had read

- `VotesAheadTest.gatewaysGetTheirVotesThoughTheLeaderHearsNoAcknowledgement` drops the acknowledgements only once a vote has been sent ahead, and waits 20 ms and not 10. That is as strict. Every vote that it checks is sent before its batch can be acknowledged, so the leader never learns of that batch. The old form could freeze the leader before it had sent any.
- `DearToMoveTest.aLongQueueOfSharesIsCopiedSeveralAtATimeIfChunksComeQuickly` demands eight pulls only once chunks have come quickly, and two otherwise. It follows a new rule, and checks that from both sides.

## A second reading

A tester read these changes against their diffs. The restored case of `LateWitnessTest` had cut its witness's power, where the original gave it an old disk, and now does that again. `DamagedLogsTest` is still looser than in 0.5.0, by its [deadlines of a minute](a-starved-machine.md) and its further tries. `ReaderOfLargeSharesTest` keeps its wait of 65 s for earlier copies to go. `VotesAheadTest` runs version 10, and not that of the last release.
