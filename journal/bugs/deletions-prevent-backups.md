# Ten deletions a second prevent every backup

Reports: K20. Harm: broken promise. State: partly fixed.

**How it showed.** One program deleted a share every 100 ms, and no backup was taken in 20 s.

**Cause.** The cut began again after any deletion, and then waited for a probe to show that its view was later than that.

**Fix.** A deletion that begins after the snapshot does no harm, as the snapshot still has that share whole. So the share stays in the cut. And the backup watches its view, and lists again as soon as a share has gone, so as to catch the view between a probe and the next deletion. Opening a share again, to get a fresh view sooner, was tried and did not help.

**Cost.** A backup may hold a share that was deleted while it ran. It still needs some tens of milliseconds without a deletion just after a probe, and more with very many shares. So a steady stream of many tens a second can still prevent it.

**Test.** `BackupTest.aBackupIsTakenWhileAProgramDeletesAShareWheneverItLists`, which failed before the fix. The first reproduction now passes. `whatIsMovedOutOfAShareThatIsThenDeletedIsInTheCut` now expects the cut from before the move, with the deleted share in it. It demands as before that the box is there exactly once.

**Review.** A second person found that a program which creates and deletes a share between any two of the backup's lists still prevents it. `BackupTest.aBackupIsTakenWhileAShareComesAndGoesBetweenAnyTwoLists` is expected to fail. Next, let a backup hold deletions back for a moment. By reading, a list of several pages could also count a deletion that it did not show, and so hide another. With so many shares, any deletion now has the cut begin again. That has no test.

**For users.** A steady stream of many tens of deletions of shares a second can keep `hawser backup` from finding a cut, and it then fails with an error that says so.
