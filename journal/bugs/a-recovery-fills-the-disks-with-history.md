# A recovery fills the disks with history that was given up

Reports: a-recovery-fills-the-disks-with-history. Harm: crash. State: partly fixed.

**For users.** `recover install` runs out of space if the history that a consumer has not acknowledged does not fit the disk.

**Found by** the tester of the fixes to operations.

**How it showed.** A short log yielded 1.4 GB of history, and `recover install` ran out of space on every disk of 600 MB.

**Cause.** It wrote all the history that the recovery had replayed, whatever the room.

**Fix.** The recovered file names the earliest consumer's time. While less than 128 MB are free, `install` gives up the oldest history up to there.

**Cost.** It never gives up what a consumer has not acknowledged, as no other store can be asked. If that does not fit, the disk must be enlarged and `install` repeated.

**Test.** `FullDisksTest.soDoesARecovery`. `soDoesARecoveryOfWhatOthersKeepForAConsumer` is the expected failure for the remainder: a store that used 51 MB of its 63 MB needs 76 MB after `install`, though the two others have room for that history.
