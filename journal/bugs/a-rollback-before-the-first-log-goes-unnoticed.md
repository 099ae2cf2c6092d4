# A continuous backup misses a rollback between its base and its first log

Reports: none. Harm: wrong answer. State: not reproduced.

**Found by** a reading of the code.

**How it showed.** It has not been run, so it has no test yet.

**Cause.** `BackupFolder.readLogs` starts from the base's [bare time](a-bare-time-outlives-a-rollback.md), which agrees with any history.

**What is left.** The first log's head could hold a named position before the base is published.

**For users.** A continuous backup probably misses a rollback of all volumes between its base and its first log.
