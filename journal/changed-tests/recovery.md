# Tests changed for recovery

| Test | Change | Why, and what demands the rule now |
|---|---|---|
| TypeScript `frames.test.ts`: *copies are never mixed with those of another cluster*, and *an address that now leads to another cluster is passed over, until all do* | The scripted gateway refuses with `WRONG_CLUSTER`, as a real one does. It used to send a welcome with another id. The assertions are the same. | Such a welcome now means a cluster that was recovered without loss, which a new test in that file covers. That a gateway refuses any other id is in `SessionsTest`, and in `RecoverTest`'s `aProcessMovesOverOnlyIfNothingIsLost` and `aProcessThatHasMovedOverNeverGoesBack`. |
| The simulation's `SimulatedServer` | A server may join only the cluster that it was started for. It used to be one fixed id. | `Disaster` has two clusters. The mesh keeps them apart, as the greetings of real servers do. |

The recovery from saved folders moved from `SavedFoldersTest` to `RecoveryOfSavedFoldersTest`, so that the two can run side by side. Their checks are now in `SavedDataCheck`, unchanged.

For the request `FindEnd`, `FatesTest`, `RecoveredHistoryTest` and `RequestsInEveryStateTest` pass one more argument, with the same assertions. TypeScript's `wire-vectors.test.ts` leaves out its vector, as only the command line sends it.
