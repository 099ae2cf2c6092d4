# An update that read its entry only in its rerun was overtaken

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the TypeScript client.

**How it showed.** A save of a field lost on another entry, and its next run also read the entry that it updated. All committed, and the field ended as the first save in 20 of 20 rounds.

**Cause.** A run that had read the entry dropped its places at the fields, and later calls were called back only if none had been sent.

**Fix.** An update always has a place at each field that it writes. Whether a call may go is worked out from the places when it is sent, so nothing needs calling back. See [the order of writes](../decisions/client/order-of-writes.md).

**Test.** `OverlappingWritesTest` and `overlapping-writes.test.ts`, and the tester's script.
