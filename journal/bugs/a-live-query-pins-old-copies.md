# Each live query pins an old copy of every open share

Reports: T8. Harm: broken promise. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** A hundred queries of one number each held 254 MB beside a busy share of 2 MB.

**Cause.** A query kept the snapshot of its last run until it was outdated. So did a transaction that waited for a change.

**Fix.** Reads move on to each later snapshot that does not outdate them.

**Cost.** None.

**Test.** `live-queries.test.ts`, "neither a live query nor a waiting transaction keeps an old copy alive", which failed before the fix. Its first reproduction is gone.

**Review.** A second person found the same in Java: see [that bug](a-java-live-query-misses-doubts.md).
