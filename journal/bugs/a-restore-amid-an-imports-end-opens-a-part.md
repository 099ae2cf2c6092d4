# After a restore of a moment at an import's end, `discard` deletes the rest of it

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fixes to imports and keys.

**How it showed.** An import had 600 new shares. A restore of the moment after the first of its last notes had 256 of them open. `reopen` refused the others, and `discard` deleted them.

**Cause.** The notes are finished in batches, and [the note that decides](../decisions/cli/closed-shares.md#the-note-that-decides) went with the first.

**Fix.** Its share is finished last, and the first batch makes it say that all are whole, also if the import has no share in use. So `reopen` opens the rest, and `discard` refuses. Until then the restored cluster has some of the shares open and whole, and applications wait for the others. To keep all closed, a backup would have to tell those from the shares that were in use, whose notes are the same.

**Cost.** Each batch but the last reads two more notes.

**Test.** `ImporterTest.andAnOperatorCanOpenTheRestButNotDiscardIt`, whose two cases failed before.
