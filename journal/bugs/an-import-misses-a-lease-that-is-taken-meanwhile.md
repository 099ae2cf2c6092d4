# An import misses a lease that is taken while it runs

Reports: none. Harm: lost data. State: fixed.

**Found by** a reading of the code.

**How it showed.** An application leased a free key, with the file's value, between an import's plan and its write. The import reported success, and the entry went when the lease ended. A lease with another value was refused, kept or overwritten, as asked.

**Cause.** Only the plan knew that [an equal value under a lease is another value](an-import-of-the-same-value-is-deleted-with-the-lease.md). The transaction compared the bytes alone.

**Fix.** Both use one rule. Likewise, both now count the file's leased entries that are left out.

**Cost.** One more read for an entry that has got the file's value meanwhile.

**Test.** `ImporterTest.anEqualValueThatIsLeasedMeanwhileCountsAsAnother`, which failed before the fix.
