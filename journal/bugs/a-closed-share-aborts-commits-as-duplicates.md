# A closed share aborts applications' commits as `DUPLICATE`

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** An operator restored a share under a name that a unique index covered, and later discarded it. Meanwhile an application's put was aborted as a duplicate of an entry that no application could ever see.

**Cause.** Only gateways know which shares are closed, and they passed the leader's denial on.

**Fix.** The gateway refuses the commit as `UNAVAILABLE` if the other entry lies in a closed share. An operator, and a session that has had a closed share, still hear of the duplicate, as an import must. The gateway goes by its copy of the directory, so it misses a share that it has not heard of yet. A denial that is repeated from the ledger names no share, and clients ask again after one.

**Cost.** One lookup for each such denial.

**Test.** `ClosedSharesTest.aValueThatOnlyAClosedShareHasIsNoDuplicateYet`, which failed without the fix.
