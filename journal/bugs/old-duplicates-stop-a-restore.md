# A backup with old duplicates cannot be restored into several groups

Reports: the eighth check. Harm: broken promise. State: fixed.

**Found by** reading the restore, and then restoring 600 small shares into three groups. They had a unique index, and one duplicate that was older than that.

**How it showed.** The restore failed at its end, and every further run at its start, so the cluster never opened.

**Cause.** The restore drops the indexes to let such duplicates in. It created the remaining shares afterwards, in other groups, and the index was then refused.

**Fix.** It creates all shares before it drops an index. It also waits until each unique index answers before it opens the cluster, since applications could otherwise commit duplicates.

**Review.** The same backup now restores, with its index.
