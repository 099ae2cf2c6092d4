# Changed tests that no page had listed

[The eighth check](../runs/0.4.0/checking-the-promises-8.md) found these in the diffs since `d922c123`. Tests that only follow a new signature are left out.

| Test | Change | Verdict |
|---|---|---|
| `ArchitectureTest` | The servers' package for HTTP may use the client library | Looser by design, for that package alone |
| The console's `planner.ts` | `boxesIn` leaves out the boxes that are drawn as pending | As strict on what is confirmed. It would not see a pending box beside its confirmed self |
| The simulation's `Job` | A call on shares that are not open may fail because it would have to wait | That is the documented rule. Other calls are judged as before |
| The simulation's `Site.list` | It leaves out shares that are being deleted, as the gateway now does itself | Its stories no longer check that filter |
| `ContinuousBackupTest`, `SavedBackupsTest`, `FormatsTest` | They also cover mended logs, continuous backups and indexes | Stricter |
