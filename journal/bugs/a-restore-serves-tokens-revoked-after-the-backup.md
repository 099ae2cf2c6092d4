# A restore serves tokens that were revoked after the backup

Reports: issue 61. Harm: security. State: partly fixed.

**Found by** a search for hazards among the documented limits.

**How it showed.** A backup has only the revocations of its time. The manual told the operator to repeat the later ones, which were lost with the cluster.

**Fix.** Before it opens the cluster, a restore [revokes all tokens](../decisions/host/revoking-without-the-directory.md#after-a-restore) that were issued before it began, but for the operator's own. `--keep-tokens` leaves that out.

**What is left.** A subject that was revoked after the backup gets in again if its provider still issues tokens to it. No fix is possible. Take two sites with the same backup, and let only one of them revoke the subject before both are lost. Their restores have the same file, and are shown the same new token, so they must answer alike. To refuse it would refuse every subject of every restored cluster. Only a record outside the site can tell the two apart: a later backup, the operator, or the provider, which should stop issuing the tokens. We narrowed it in two ways. A continuous backup now reads the revocations every second also while it catches up, where it had read none. And the steps for a lost site repeat them before the restore opens the cluster. To have the restore demand a list would only add an option that is typed without thought.

**For users.** A subject that was revoked after a backup gets into the restored cluster with a new token, unless you revoke it there again before the restore.

**Cost.** Programs need new tokens after a restore.

**Test.** `AccessChangesTest.aRestoreRefusesATokenThatWasRevokedAfterTheBackup`, whose case with `--keep-tokens` shows the former behaviour. Also `aSubjectThatIsRevokedAgainBeforeTheRestoreIsNeverServed` and `FollowerTest.butItReadsTheRevocationsMeanwhile`. `aSubjectThatWasRevokedAfterTheBackupGetsNoNewTokenIn` is expected to fail.
