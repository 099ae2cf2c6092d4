# Tests that changed with the fixes to backups and upgrades

| Test | Change | Why it is as strict |
|---|---|---|
| `BackupFileTest`, `RestorePointTest`, `MadeUpFolder` | They pass the new argument for closed shares | No assertion has changed |
| `ChartTest` | It demands `OnDelete` in place of `partition: 0`, the probe `/serving?paths=whole`, no hook for a rollback, and the job's new name | Each is the exact new value. The old ones were the bugs |
| `StuckPodsTest` | It runs `roll-out` in place of `replace-stuck-pods` | All cases and their expected deletions are the same |
| `PartialCutTest` | It also demands that both ends of a cut say so | It only adds |
| `RecoverTest`, `LostSiteTest` | They also restore the closed shares, check the files' format, and seek an old position | They only add |
| `MirrorTest` | Its database comes from the class `Postgres` | The code has only moved |
| `BackedUpHistoryTest`, `WireVectorsTest`, `JwtAuthenticatorTest` | They pass a new argument | No assertion has changed |
