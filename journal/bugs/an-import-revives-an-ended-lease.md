# An import gives a lease back to a holder that was fenced

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After the import of an older export, a former holder's `require` passed again, and the rightful holder was fenced. `restore --shares` used the same loader.

**Cause.** Notes were loaded like any data, with their tokens.

**Fix.** [Bulk copies](../decisions/cli/bulk-copies.md) write each note and its entry in one commit, with a token that nobody holds.

**What we tried first.** They left out both, which [lost the entry](a-copy-lacks-leased-entries.md).

**Test.** `BulkCopiesTest.noImportOrRestoreGivesALeaseBack`, which failed before the fix.
