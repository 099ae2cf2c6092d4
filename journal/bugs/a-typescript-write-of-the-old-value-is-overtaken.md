# In TypeScript, a last put of the old value was overtaken

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the TypeScript client.

**How it showed.** A call waited briefly, and a later one read the entry and put what it had read. All committed, and 60 of 60 entries ended as the earlier call's.

**Cause.** It was [Java's mistake](a-last-write-of-the-old-value-is-dropped.md), in a copy of its own.

**Fix.** A put of an equal value is a write.

**Test.** `overlapping-writes.test.ts`.
