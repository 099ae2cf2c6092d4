# After a restore, an earlier moment is shown as empty

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the feed.

**How it showed.** `get --at` for a time before the backup printed an empty share.

**Cause.** A restored cluster's history starts at time 0, so every moment passed for retained, and the client undid the restore's own writes.

**Fix.** The directory notes the time at which a restore ends, and recoveries keep it. Gateways refuse earlier times of day, and name that time as the history's start. Both clients check a cluster time against that start. Consumers still get the restore's writes.

**Cost.** A read of the past takes one more question. A cluster that 0.4.0 restored knows only its backup's time, and so still serves the moments during its restore.

**Test.** `WholeHistoryTest.thePastBeforeTheEndOfARestoreIsRefused`.
