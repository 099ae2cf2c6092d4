# A restore serves tokens that were revoked after the backup

Reports: issue 61. Harm: security. State: fixed.

**Found by** a search for hazards among the documented limits.

**How it showed.** A backup has only the revocations of its time. The manual told the operator to repeat the later ones, which were lost with the cluster.

**Fix.** Before it opens the cluster, a restore [revokes all tokens](../decisions/host/revoking-without-the-directory.md#after-a-restore) that were issued before it began, but for the operator's own. `--keep-tokens` leaves that out.

**What is left.** A subject that was revoked after the backup gets in again if its provider still issues tokens to it. No cluster can know of that.

**Cost.** Programs need new tokens after a restore.

**Test.** `AccessChangesTest.aRestoreRefusesATokenThatWasRevokedAfterTheBackup`, whose case with `--keep-tokens` shows the former behaviour.
