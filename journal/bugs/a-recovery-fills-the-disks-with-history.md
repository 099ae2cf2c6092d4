# A recovery fills the disks with history that was given up

Reports: a-recovery-fills-the-disks-with-history. Harm: crash. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** A short log yielded 1.4 GB of history, and `recover install` ran out of space on every disk of 600 MB.

**Cause.** It wrote all the history that the recovery had replayed, whatever the room.

**Fix.** The recovered file names the earliest consumer's time. While less than 128 MB are free, `install` gives up the oldest history up to there.

**Second fix.** That still wrote all unread history to a small disk, though other stores had room. A sealed file now tells of its disk's room, and the recovered file names the stores that have enough. Those leave nothing out, and a group's other stores rely on them, as they do while they run. If what must be written cannot fit, `install` refuses before it changes anything, and says how much it needs.

**Cost.** If no store of a group has room, the operator must make some, as the last copy of unread commits is never given up. The check refuses only what is sure not to fit, so a disk within a few segments of the limit can still fill. `install` can then be repeated.

**Test.** `FullDisksTest.soDoesARecovery`, `soDoesARecoveryOfWhatOthersKeepForAConsumer`, which was the expected failure, and `RecoveredHistoryTest.anInstallationThatCannotFitChangesNothing`.
