# A live query stays wrong after the share that it lacked is opened

Reports: T9. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** A query that had caught `ShareNotOpenError` never ran again.

**Cause.** `TrackedReads` did not record the names that were not open.

**Fix.** It does, and is outdated once a snapshot has one.

**Cost.** None.

**Test.** `live-queries.test.ts`, "a query that met a share which was not open", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
