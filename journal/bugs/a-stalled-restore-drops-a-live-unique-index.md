# A stalled restore drops a unique index of the open cluster

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A restore froze just before it dropped an index to let older duplicates in. A second run finished. The first woke and dropped the index, and a duplicate committed.

**Cause.** The check that the restore was still under way and the order were two commands. The same held for creating an index and for moves.

**Fix.** Each of a restore's orders is wrapped in `restore-step`, and the server checks it against a fresh directory after the order's ticket was drawn. If another order comes in between, the ticket lapses and the check is repeated, so the log needed no new record. The order that opens the cluster is also refused if an index is missing, since the stalled run may wake just before it.

**Cost.** The new `hawser restore` cannot fill a cluster of 0.4.0.

**Test.** `BackupTest.aStalledRestoreNeverLeavesAnOpenClusterWithoutItsIndex`.
