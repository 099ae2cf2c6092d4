# A backup has the indexes of a later moment

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools, by reading.

**How it showed.** A unique index that was dropped while a backup rolled forward to its moment was missing from the file, though the moment had it.

**Cause.** The indexes were listed once, after the copy.

**Fix.** They are listed before and after the moment, and the directory's chronicle tells of one that has come and gone in between. If any has changed, the backup takes a later moment. A copy in memory does the same. The chronicle's dates were not used to correct the list, as the directory has a clock of its own.

**Cost.** A few more questions to the directory. A backup fails if indexes change without a pause for all of its `--patience`.

**Test.** `CopiesTest.aBackupHasTheIndexesOfItsMoment`, which failed before the fix.
