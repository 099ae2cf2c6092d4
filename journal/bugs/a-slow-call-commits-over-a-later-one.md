# A slow call committed over a later write

Reports: K3. Harm: lost data. State: fixed.

**Found by** a review of the promises, after row 14 had been given an exception for it.

**How it showed.** One thread started two puts of an entry, and the first body slept for 600 ms. Both were confirmed, and the first value stayed. A call whose rerun was slow did the same, and so did one that wrote the entry only in its rerun.

**Cause.** After 250 ms an unknown body was taken to write nothing, and nothing checked that when it was sent.

**Fix.** A call is refused as `TOO_SLOW` if a later one has been sent past it. A slow rerun keeps its place. See [the order of writes](../decisions/client/order-of-writes.md).

**Cost.** An overtaken call fails where it used to commit. A quick write of an entry waits for an earlier slow call that has lost there, also while that call's turn is put off. The decision has the figures for `moves`.

**Test.** `WriteOrderTest.aSlowBodyIsRefusedOnlyIfALaterCallHasWrittenItsEntry` and `soDoesASlowRerun`, and `OverlappingWritesTest` and `overlapping-writes.test.ts`.
