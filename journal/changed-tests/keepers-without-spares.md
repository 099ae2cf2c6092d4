# Tests changed when spares stopped keeping time

| Test | Change | Why it is as strict |
|---|---|---|
| `KeeperChoiceTest.upToTwelveStoresAreAllKeepers` | It is now `upToTwelveStoresWithReplicasAreAllKeepers`. Twelve stores with two groups have six keepers, and twelve with four groups have twelve | It demanded the choice that [stopped a cold start](../bugs/a-spare-store-stops-a-cold-start.md). Its old assertion stays, for version 11, in `andUntilAllServersLeaveThemOut` |
