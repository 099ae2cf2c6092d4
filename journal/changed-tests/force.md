# Changed tests: the force

The new rule is that the group stays stopped, nothing is lost, and `status` says to run `hawser recover`. That a recovery keeps the data is demanded by the tests of that command.

## Replaced

| Test | What it demands now |
|---|---|
| `DamageTest`, two stories | The group stays stopped for 20 s. |
| `LostFilesTest.theLogAfterAMissingCheckpointIsNotDestroyed` | With the checkpoints back, every log reaches as far as before. |
| `LostFilesTest`, two stories of a replica with lost commits; `OutlivedReplicaTest` | The same as before. The loss now comes from an unnoticed rollback. `RejoiningTest` had a third such story, which is removed. |
| `LostFilesTest.aSoleVotersPredecessor…` | Its first half: nobody leads. |
| `RejoiningTest.anOperatorCanStartAMajority…` | The two wait for a minute, and go on when the third is back. |
| `RejoiningTest.aWipedReplicaTakesALog…` | The same, of a rolled-back replica. |
| `RaftTest`, two stories | The same. They used a force to spare a restarted replica the wait, and now cut it off in place of restarting it. |
| `TwinTest`, a later outage, and a voter that never heard of the stand-in | The same, without the force. |
| `StormTest` | Three of seven kinds forced. One now runs twins under a few kinds of fault, and the kind with twins runs all faults for every seed. No storm needed a force to heal, so each still demands progress. |
| `OrdersTest`, `ApplierTest`, `DeletingTest`, one story each | The same, with the old records replayed from their bytes. |
| `DataFolderTest`, `DirectoryTest`, `SoleVoterTest`, `LateWitnessTest`, `RemovingAServerTest`, `ChangingMachinesTest`, `DamagedLogsTest` | Where they forced, the group stays stopped or `status` names `hawser recover`. In `DirectoryTest` the missing server returns, and nothing is lost. `ChangingMachinesTest` also demands that `force-rejoin` fails with the new steps. |
| `LostMoveTest`, 18 stories; two of `MovingShareTest` | Four stories without witnesses: a source or a target that has lost a move stops, the source confirms nothing, and a sealed copy is not freed. The others tested the search for copies. |
| `DeposedHolderTest` | The deposed leader ends no move and stops nobody. It no longer asks for copies, so the check of those answers went. |
| `LostHistoryTest` | Its stories ran for a force and for a rollback. The rollback remains. |
| `ForkedDirectoryTest.aCopyThatIsOlderThanAllEras…` | The copy is replaced, the group stays stopped, and the old process commits nothing. |
| The drill's `majority` | Its last step expects the refusal. |

## Removed, as their subject is gone

| Tests | Subject |
|---|---|
| Both `ForcingTest`s, three of `LostFilesTest`, one each of `RejoiningTest` and `DirectoryTest` | Which log a force goes on from, its terms and floors, and the delivery of its order |
| Seven of `TwinTest` | Forced runs. Other stories there cover admitted runs that are replaced |
| `ForgottenDrainTest`, `ForgottenMoveTest`, `LostDrainTest`, `RivalOfARecalledDrainTest`, nine of `ForkedDirectoryTest` | A forced directory, and the rival of a forced group. The stories of old disks in `ForkedDirectoryTest` stay |
| `LostFenceTest` | A forced directory's fences. `IdsBesideALostGroupTest` covers those made while the directory is down |
| Two of `LateOrdersTest`, one of `LateWitnessTest` | A late order to force, and vouching or witnessing after one |
| The act `ForcedMoves`, and `force-rejoin` among the hostile commands | The act had a cluster of its own after the seed had been judged, so no other act is weaker |

## Others

| Test | Change |
|---|---|
| `SlowLeaderTest.norForAMoment`, an expected failure | It passed by luck once the random draws had shifted. It now tries eight seeds, and fails again. |
| The simulation's `Recovery` | A call may be refused if its id has truly outlived a tiny retention, as in `PartialCut`. The next call must then commit. |

## Second reading

Accepted. Every test that has gone from the servers, the simulation and the command is in these pages, and each replacement that was compared demands the new rule. Two things are weaker:

- About 25 stories of lost moves and forgotten directories had exact answers. A recovery now does that work, and only random runs check it, which excuse the time and the torn commits once shares move. [Three bugs of the report and of `install`](../runs/0.4.0/trying-the-protocols.md) got past them, and have stories now.
- The two stories in `RaftTest` no longer restart their replica. The storms still do.
