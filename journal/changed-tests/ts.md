# Tests that changed with the pending view

| Test | Change | Why |
|---|---|---|
| `pending-orders.test.ts`, "an outcome that does not come holds the queries back for a second at most" | It now expects the wait to end with the call, and checks the view both during and after it | Going on after a second was the guess that [made writes vanish](../bugs/pending-writes-vanish-though-they-commit.md). It contradicted that bug's expected failure |
| `pending-orders.test.ts`, the seeded test | Its steps are a second apart in the cluster's time | That is stricter: it reaches the case above |
| `UnknownFieldsTest.aMoveInTwoTransactionsOfTwoProcessesKeepsTheUnknownFieldsOrThrows` | A refusal must name `hazmat`, and not `hazard` | That is the field's name, so the test would have failed even after a fix |

The stand-in for a connection in the console's `banner.test.ts` also gives its snapshot to live queries, whose age `useSnapshotAge` now reports. Its demands are the same.

## A test that trusted one status

| Test | Change | Why |
|---|---|---|
| `failover.test.ts` | It asks for the status until that shows the two busy groups. The condition, the load and the kill are the same | It once found no busy group on saturated cores. A status leaves out servers that are late to report, and counts 0 commits for a group without a leader's report |

That failure also hung the fixture for two minutes, as `Contender`'s threads kept it alive. They now end with it.
