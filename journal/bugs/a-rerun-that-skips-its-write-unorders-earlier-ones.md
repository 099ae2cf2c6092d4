# A call that skipped its write in a rerun left earlier writes unordered

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** Three puts were followed by a call that put the entry only in its first run. All committed, and the entry ended as the second in 189 of 200 rounds.

**Cause.** Writes went together because a later call's first run overwrote them. That call had read something, so its write was not certain.

**Fix.** Writes go together only if they and the call after them have read nothing. See [the order of writes](../decisions/client/order-of-writes.md).

**Cost.** Writes of one entry by calls that read anything take a round trip each.

**Test.** `OverlappingWritesTest` and `overlapping-writes.test.ts`.
