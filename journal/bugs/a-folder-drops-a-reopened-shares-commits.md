# `changes --from` leaves out the commits of a share that was about to open at the base

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A continuous backup wrote a base while a share's note was finished and the directory still had it closed. While the backup was down, the share was opened, written and archived. The folder then gave none of that, and exited with 0.

**Cause.** The base called the share open, by its notes, and a later listing called it closed. Its finishing note lay before the base, so its deletion passed for a discard.

**Fix.** A share that the base has as open stays open for [the folder's reader](changes-from-a-folder-gives-a-discarded-import-that-is-never-taken-back.md).

**Cost.** The reader keeps the ids of the base's shares.

**Test.** `DiscardedInAFolderTest.aShareThatWasAboutToOpenAtTheBaseLosesNoCommit`, which failed without the fix.
