# An upgraded continuous backup gives up the history that was kept for it

Reports: an-upgraded-backup-gives-up-its-unread-history. Harm: lost data. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A continuous backup of an earlier release was stopped, and a full store kept every commit for it. Started with the new build, it got a gap of about 500 commits.

**Cause.** The fix for [a dropped consumer](a-restore-drops-a-consumer-for-its-name.md) renamed the backup's consumer. The new one began at the present, and the former was removed at once, in the belief that it served only for a warning.

**Fix.** The former consumer is removed only once the folder is durable through the start of the new one. The logs leave it out meanwhile, so that no restore brings it back.

**Cost.** During that one catching up, a full store gives up nothing, and so refuses writes until its end.

**Test.** `FollowerTest.theFormerConsumerStaysUntilTheFolderHasWhatItHeldBack`, which failed before the fix.
