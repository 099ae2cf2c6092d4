# Tests changed with the clocks of backups

**Second reading, in [the ninth check](../runs/0.4.0/checking-the-promises-9.md).** As strict. The assertion is the same with all clocks behind. With only the backup's clock wrong, the new test demands a date within the call, which also lies after the last commit.

| Test | Change |
|---|---|
| `FeedTest.aCopyIsNotDatedBeforeItsLastCommitThoughItsMachinesClockIsBehind` | The gateway now dates a copy. So the servers' clocks are set back too, and the name ends in `ThoughTheClocksAreNowBehind`. It asserts the same. `anIdleClustersCopyAndIncrementsAreDatedByTheServers` has the case in which only the backup's clock is wrong |
