# Tests that changed with backup format 4

| Test | Change | Why |
|---|---|---|
| The simulation's judge of which cluster a server joins | A process that started on an empty disk may join the present cluster | [It condemned documented behaviour](../bugs/an-emptied-server-joins-a-recovered-cluster.md) |
| `RestorePointTest` | Its folder goes on for three more commits. The moments and the expected results are the same | With a clock 250 s behind, it relied on one commit's stamp to show that a moment was reached, [which is unsound](../bugs/a-late-commit-makes-a-restore-accept-an-unreached-moment.md) |
| `BackupTest.aRestorePlacesTheLargestSharesByTheBytesOfEachServerEvenIfItIsInterrupted` | It finds the move in the order's arguments | A restore's orders are wrapped in `restore-step` |
| `RecoverTest` in `cli` | Two continuous backups run beside it | It saves a second real cluster |

**Review of the first row.** A second person ran seed 1052008036 on 0.4.0, and confirms the reading: server 3 was cut off at 7.46 s, started on an empty disk at 8.06 s, joined no cluster before the recovery at 8.27 s, and so brought nothing into the new one. The judge is as strict as before for every server with data, and one that started empty and then joined the old cluster cannot use the exception, as a process joins only once.
