# Tests that changed with failover

| Test | Change | What demands the rule now |
|---|---|---|
| `RestartBesideALostServerTest.theTwoThatRunServe` | Removed. It was an expected failure that demanded service after a loss of power, which [no safe design can give](../bugs/a-restart-beside-a-lost-server.md). | `afterAPlannedRestartTheTwoThatRunServe` demands it after a planned stop. |
| `RestartBesideALostServerTest.theGroupServesOnceTheFirstIsBack` | Renamed, and stricter. | `afterACrashTheGroupServesOnlyOnceTheFirstIsBack` also demands the refusal before. |
