# Tests changed by the removal of balancing

| Test | Change | What replaces it |
|---|---|---|
| `BalanceByLoadTest`, with `ModelCluster` and `Workloads` | Removed with the planner that it tested | Nothing. The planner's other rules keep their stories |
| `BalanceTest` | Removed with the mechanism | Nothing. Moves and growth by command keep their stories and their place in the seeds |
| `ChangingMachinesTest.balancingStaysOffThroughRestartsUntilItIsTurnedOn` | Removed with the command | Nothing |
| `MoveShareTest` | The same assertions, on commands that are decoded from the bytes of old logs | |
| `OrdersTest` | Its sample order is `SetReadOnly`, and no longer `SetBalancing` | |
| `TuningsTest`, `LargeSharesTest`, `SaveFolders` | No longer name the removed settings, field and command | |
| The acts `Turmoil` and `Disaster` | No longer turn balancing on. A quarter of the turmoils still has the extra shares | |
