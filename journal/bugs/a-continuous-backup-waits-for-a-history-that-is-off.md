# `backup --follow` waits in silence on a cluster without history

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With `history.size = "0m"` the command kept running, printed nothing, and wrote no base.

**Cause.** It took the missing history for an outage.

**Fix.** At its start it refuses if the stores that answer keep none for five seconds.

**Test.** `ContinuousBackupTest.aClusterWithoutHistoryIsRefused`.
