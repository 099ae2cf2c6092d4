# Tests changed by the default of one data group

| Test | Change |
|---|---|
| The TypeScript tests' `ClusterFixture`, and the operator's drill | They name the numbers of groups that they used to get by default |
| All tests on `TestCluster.start()`, or on a `ClusterPlan` that names no groups | Unchanged, and now run on one group |
| `hawser torture`, `hawser audit` | Even seeds get one group, except with `audit --moves` and `torture --changes`. Their tests have odd seeds, and keep several |
