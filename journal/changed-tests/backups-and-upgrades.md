# Tests that changed with the fixes to backups and upgrades

| Test | Change | Why it is as strict |
|---|---|---|
| `BackupFileTest`, `RestorePointTest`, `MadeUpFolder` | They pass the new argument for closed shares | No assertion has changed |
