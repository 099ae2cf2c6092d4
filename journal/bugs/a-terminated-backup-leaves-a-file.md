# A backup that is terminated leaves its unfinished file

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After SIGTERM, `port.backup.*.partial` stayed beside the backups.

**Cause.** Only the writer's `close` deleted it, and a signal skips that.

**Fix.** The JVM deletes it when it exits. After SIGKILL or a loss of power no code runs, and the file stays under its temporary name, as Java cannot give a name to a file that has none.

**Test.** `RecordWriterTest.aProcessThatIsTerminatedLeavesNoFile`.
