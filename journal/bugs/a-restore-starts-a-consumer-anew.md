# After a restore, a consumer that was behind starts anew with no error

Reports: a-backup-in-memory-has-no-consumers. Harm: wrong answer. State: fixed.

**Found by** a reading of the code.

**How it showed.** A consumer that relied on its acknowledged position was new to the restored cluster, and got neither its unread commits nor an error.

**Cause.** A backup held no consumers.

**Fix.** A backup holds each consumer's name, pattern and identity, and a continuous one looks for changes every second. A restore creates them, before it opens the cluster, at a position that lies before every history. A read from there fails, with the end of the restore as the oldest position. We first left them out of a backup that is copied in memory, which a tester found. Consumers that the backup does not know are [a case of their own](a-lost-consumer-starts-anew.md).

**Cost.** There is a new message, and backups have a new part. `status` reports the restored consumers as lost until they go on or are removed.

**Test.** `WholeHistoryTest.aRestoredConsumerIsToldOfTheGapAndThenGetsOnlyNewCommits`, and the test of revocations and consumers in `ContinuousBackupTest`.
