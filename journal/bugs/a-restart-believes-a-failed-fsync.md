# A restart believes a flush whose fsync had failed

Reports: R2. Harm: lost data. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** Thin volumes filled up, and the servers were restarted. All commits after that were gone at the next reboot.

**Cause.** After a failed fsync Linux keeps the pages in its cache, and marks them clean. Recovery read the flush from there, and the log went on behind a hole.

**Fix.** Each start writes the last intact flush again, and syncs it. Nothing is written after a failure, so no other flush can be affected. All other files are written under a temporary name, which a failed fsync never gets past.

**Cost.** One more write and fsync at a start. A server whose disk still fails now exits at its start, where it used to run without replicas.

**Test.** `LostFilesTest.aRestartDoesNotBelieveAFlushWhoseSyncFailed`, which failed before the fix. On real ext4 the first reproduction now loses nothing. The disks of the storms and of the simulation now fail an fsync as Linux does, and a restart without a reboot follows.

**Review.** A second person found a narrow gap: the start read the flush a second time to write it, and the cache could have let it go in between. It now writes the bytes that it checked. The test has a second case for that, which failed before.
