# After an interrupted restore, a dead holder's lease never ends

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A restore was killed within a large share, and run again later. A dead holder's entry stayed for good, without its note.

**Cause.** The note and the entry were in different transactions. The leader ended the lease between the two.

**Fix.** [Bulk copies](../bulk-copies.md) leave out each note and its entry. The restore finds the notes in its first pass, as an entry may lie before its note.

**Cost.** Leases end with the restore, and not a time to live later. Their holders could not have used the new cluster.

**Test.** `BulkCopiesTest.aRestoreWritesNoHalfOfALease`, which failed before the fix.
