# An imported value that equals a leased one is deleted with the lease

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** `import --overwrite` gave a leased key the value that its holder had put. The entry went when the lease ended.

**Cause.** An import writes only what differs, so nothing ended the lease.

**Fix.** A leased entry counts as another value than an ordinary one, whatever its bytes. It is refused, kept or overwritten, as asked.

**Test.** `BulkCopiesTest.anEqualValueUnderALeaseCountsAsAnother`.
