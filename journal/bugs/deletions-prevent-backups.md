# Ten deletions a second prevent every backup

Reports: K20. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** One program deleted a share every 100 ms, and no backup was taken in 20 s.

**Cause.** The cut began again after any deletion, and then waited for a probe to show that its view was later than that.

**Fix.** A deletion that begins after the snapshot does no harm, as the snapshot still has that share whole. So the share stays in the cut. And the backup watches its view, and lists again as soon as a share has gone, so as to catch the view between a probe and the next deletion. Opening a share again, to get a fresh view sooner, was tried and did not help.

If it has been overtaken twice and has found no cut for a second, it asks the directory's leader to hold creations and deletions for three seconds. The leader treats those requests as lost, and their senders repeat them. The backup checks its cut as before, so nothing rests on the hold. Another can begin only after a rest as long.

**Cost.** A backup may hold a share that was deleted while it ran. A backup amid a stream of creations or deletions delays those by up to three seconds. With so many shares that two lists take longer than that, such a stream can still prevent it; that was not measured. The directory has one more command, and operators have `hold-shares`.

**Test.** `BackupTest.aBackupIsTakenWhileAProgramDeletesAShareWheneverItLists`, which failed before the fix. The first reproduction passes, also with the hold. `whatIsMovedOutOfAShareThatIsThenDeletedIsInTheCut` now expects the cut from before the move, with the deleted share in it. It demands as before that the box is there exactly once.

**Review.** A second person found that a program which creates and deletes a share between any two of the backup's lists still prevented it. `BackupTest.aBackupIsTakenWhileAShareComesAndGoesBetweenAnyTwoLists` failed until the hold was added. Its program now runs beside the backup, as one that ran inside the backup's calls would wait out every hold. By reading, a list of several pages could also count a deletion that it did not show, and so hide another. With so many shares, any deletion now has the cut begin again. That has no test. A third person had three boxes hop through short-lived shares on a real server, and took and restored 13 backups meanwhile. Each had all three boxes, and none twice. `boxesThatHopThroughShortLivedSharesAreEachRestoredOnce` keeps one such run.
