# Tests that changed with the fixes to backups and upgrades

| Test | Change | Why it is as strict |
|---|---|---|
| `BackupFileTest`, `RestorePointTest`, `MadeUpFolder` | They pass the new argument for closed shares | No assertion has changed |
| `ChartTest` | It demands `OnDelete` in place of `partition: 0`, the probe `/serving?paths=whole`, no hook for a rollback, and the job's new name | Each is the exact new value. The old ones were the bugs |
| `StuckPodsTest` | It runs `roll-out` in place of `replace-stuck-pods` | All cases and their expected deletions are the same |
| `PartialCutTest` | It also demands that both ends of a cut say so | It only adds |
| `RecoverTest`, `LostSiteTest` | They also restore the closed shares, check the files' format, and seek an old position | They only add |
| `LostSiteMirrorTest` | The mirror makes its consumer before the backup begins, and no longer after | It failed once in a full run. The backup lists consumers once a second, and on a quick machine it was killed before it had seen this one. That lies within the two seconds that a lost site may lose. The assertions are the same. A second reader saw that no test then had a consumer that is made while a backup runs, so `FollowerTest` now has one |
| `MirrorTest` | Its database comes from the class `Postgres` | The code has only moved |
| `BackedUpHistoryTest`, `WireVectorsTest`, `JwtAuthenticatorTest` | They pass a new argument | No assertion has changed |
