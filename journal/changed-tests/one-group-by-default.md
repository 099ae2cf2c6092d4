# Tests changed by the default of one data group

| Test | Change |
|---|---|
| The TypeScript tests' `ClusterFixture`, and the operator's drill | They name the numbers of groups that they used to get by default |
| All tests on `TestCluster.start()`, or on a `ClusterPlan` that names no groups | Unchanged, and now run on one group |
| `hawser torture`, `hawser audit` | Even seeds get one group, except with `audit --moves` and `torture --changes`. Their tests have odd seeds, and keep several |
| The console's `the map and the schedule move by themselves…` | It counted three ready servers that each lead a group, which two groups cannot give. It now demands three ready servers, and that those show the directory and group 1 once each |
