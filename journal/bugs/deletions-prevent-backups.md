# Ten deletions a second prevent every backup

Reports: K20. Harm: broken promise. State: fixed.

**How it showed.** One program deleted a share every 100 ms, and no backup was taken in 20 s.

**Cause.** The cut began again after any deletion, and then waited for a probe to show that its view was later than that.

**Fix.** A deletion that begins after the snapshot does no harm, as the snapshot still has that share whole. So the share stays in the cut. And the backup watches its view, and lists again as soon as a share has gone, so as to catch the view between a probe and the next deletion. Opening a share again, to get a fresh view sooner, was tried and did not help.

**Cost.** A backup may hold a share that was deleted while it ran. It still needs some tens of milliseconds without a deletion just after a probe, and more with very many shares. So a steady stream of many tens a second can still prevent it.

**Test.** `BackupTest.aBackupIsTakenWhileAProgramDeletesAShareWheneverItLists`, which failed before the fix. The first reproduction now passes. `whatIsMovedOutOfAShareThatIsThenDeletedIsInTheCut` now expects the cut from before the move, with the deleted share in it. It demands as before that the box is there exactly once.
