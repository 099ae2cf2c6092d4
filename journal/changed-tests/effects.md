# Tests that changed when the log came to hold effects

No limit, workload or seed was changed.

| Test | Change | Why |
|---|---|---|
| `ScriptedGroup`, and through it the tests in `store.safety` | Commands go through a `Decider`, the log's bytes and the `Applier` | The applier takes no attempts. Every assertion is as it was |
| `ApplierTest.aPreparedAttemptDoesNotKeepItsBatchAlive` | Its batch holds a `Prepare` | That is what a follower now gets |
| `FullClusterTest` | Tells the decider that the cluster is full | `ForbidGrowth` is no longer logged |
| `CostlyAttemptsTest.anAttemptThatCostsTooMuchIsDeniedWithoutEnteringTheLog` | Demands that the log has only the era and a `Deny` | "No `Validate` is logged" would now always hold |
| `CostlyAttemptsTest`, `PledgesTest` | Apply the bytes that were proposed, and the first makes its leader after its object | A leader no longer hands out its batch, and its term starts from the state that it finds |
| `LedgerTest` | Names the attempt and does not build one | `recordCommit` is given no attempt |
| `OutcomesTest.theSameAttemptIsSentAfterAReconnect...` | The bytes that it expects have the label | A `Submit` now carries it |
| `FormatsTest` | Its specimen batches are effects | |

`DeciderTest` and `DecidingAheadTest` are new.
