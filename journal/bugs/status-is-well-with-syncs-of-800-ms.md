# The status says that all is well of a disk whose syncs take 0.8 s

Reports: none. Harm: broken promise. State: open.

**Found by** a tester of the limits, in the fix for [a slow disk](status-is-well-with-a-slow-disk.md).

**How it showed.** Three stores had three groups, and each sync of one took 0.8 s. All probes passed. While another store restarted, 93 of 322 calls were refused, and 51 of 328 in a second run. With 0.5 s none failed, and with 1.5 s the disk was named.

**Cause.** `DiskWatch.SLOW_TICKS` assumes six syncs for a commit, as measured with one group. A commit across groups probably waits for twice as many.

**What is left to try.** A lower threshold would be one more guess. The status could judge how long each follower takes to confirm.

**For users.** With several groups, "All is well" can pass a disk whose syncs take just under a second. A restart of another store then has calls refused.

**Test.** `AllIsWellTest.aDiskWhoseSyncsTakeLessThanASecondIsNamedToo` is expected to fail.
