# Restores and imports leave out leased entries

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A backup or an export had a confirmed, leased entry, and its restore or import did not. 0.4.0 had kept it for its time to live.

**Cause.** [The fix that keeps a fenced holder fenced](an-import-revives-an-ended-lease.md) dropped the entry with its token.

**Fix.** The entry and its note are written in one commit, under a new random token. A whole restore does that after the share's other objects. A value that the cluster has under that key stays, even with `--overwrite`, as the lease's end would leave neither.

**Cost.** As in 0.4.0, the key is taken until the time to live has passed, or the entry is deleted.

**Test.** `BulkCopiesTest.aLoadedLeaseHasItsEntryAndNoHolderAndRunsOut` and `aRestoreWritesNoHalfOfALease`, which failed before the fix.
