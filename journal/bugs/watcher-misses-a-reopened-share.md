# A watcher misses the objects of a share that is opened again

Reports: C15 T10. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the Java client, and by the reviewer of the TypeScript client.

**How it showed.** A program closed a share, emptied its table, and opened the share again. The table stayed empty.

**Cause.** The watcher's last view still had the old copy, and it was given only the difference.

**Fix.** Shares that have been closed are taken out of the view before, so a share that is opened again is always given whole.

**Cost.** None.

**Test.** `WatchersTest.aShareThatWasClosedAndOpenedAgainIsGivenWhole`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
