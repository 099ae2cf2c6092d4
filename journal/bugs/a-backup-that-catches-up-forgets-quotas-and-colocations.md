# A continuous backup that is catching up erases its folder's quotas and colocations

Reports: issue 78. Harm: lost data. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** The site was lost while the backup was reading its backlog. The restored cluster had no quotas and no colocations, though the folder's base had them.

**Cause.** The backup reads the directory only once it has caught up. Until then it held empty lists, and logged them as a change.

**Fix.** Nothing is logged before it has been read, by one rule for revocations, colocations, quotas and closed shares. A restore also passes over the empty lists in the logs of 0.6.0, which it tells by the record's lack of indexes.

**Cost.** None.

**Test.** `FollowerTest.aBackupThatIsCatchingUpLogsNothingThatItHasNotRead` and `theEmptyListsThatTheLastReleaseLoggedWhileCatchingUpEraseNothing`.
