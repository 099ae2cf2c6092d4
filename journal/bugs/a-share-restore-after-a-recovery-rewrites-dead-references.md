# After a recovery, `restore --shares` rewrites dead references

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** A recovered cluster refused to restore a share onto itself, as an unchanged reference to a deleted share seemed to be "something else".

**Cause.** A recovered cluster has a new id, so `Redirects` must ask it for its history. It asked only if a reference led to a live share outside the restore, and spared only those references. The dead ones got [the mark that they need in another cluster](a-share-restore-revives-a-dead-reference.md).

**Fix.** It asks if any reference leads out of the restored shares, and changes none of those in the backup's own history. That is safe after a loss too, since a recovered cluster's generations begin at its start time.

**Cost.** In a recovered or another cluster, restoring a share with a dead reference now needs group 1, which answers that question.

**Test.** `RecoverTest` in `cli` restores such a share after its first recovery, which failed before the fix.
