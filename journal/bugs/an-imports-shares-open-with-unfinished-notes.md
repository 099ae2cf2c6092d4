# An import's shares open with unfinished notes, and a second run revives moved entries

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fixes to imports and keys.

**How it showed.** An import was killed after its commit, and `hawser reopen` opened its shares in a read-only cluster. An application later moved a box, and the repeated import put it back.

**Cause.** [The code that ends such an import](an-import-killed-at-its-commit-leaves-its-shares-closed.md) never looked at the outcomes of its transactions. It also tried for ever to give up an import whose note it could not write.

**Fix.** It stops unless each has committed, and tries once. Only the copies of an abandoned note may fail, so that a full cluster can still discard. The share with the note is deleted last.

**Cost.** A gateway tries again after five minutes.

**Test.** `ImporterTest.nothingIsSettledWhileItsNotesCannotBeWritten`, whose two cases failed before.
