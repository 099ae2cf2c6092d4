# After an interrupted restore, a dead holder's lease never ends

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A restore was killed within a large share, and run again later. A dead holder's entry stayed for good, without its note.

**Cause.** The note and the entry were in different transactions. The leader ended the lease between the two.

**Fix.** [Bulk copies](../decisions/cli/bulk-copies.md) write each note and its entry in one commit, with a token that nobody holds. The restore finds the notes in its first pass, as an entry may lie before its note.

**What we tried first.** They left out both, which [lost the entry](a-copy-lacks-leased-entries.md).

**Test.** `BulkCopiesTest.aRestoreWritesNoHalfOfALease`, which failed before the fix.
