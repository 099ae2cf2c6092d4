# A body that throws or waits is believed on a stale copy, in TypeScript

Reports: C6. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** `require` threw for a key whose put had been confirmed before the call. A short wait ended as `nothingChanged` on a view from before the call, and also when the change came too late to be used.

**Cause.** Neither ending asked the cluster.

**Fix.** The reads of a body or outline that throws are sent as an attempt, and the error is thrown on only if that commits. `nothingChanged` needs a view that is fresher than the call, or a committed attempt of its reads, which a wait of under 2 s sends under an id of its own. Otherwise the call is refused as `staleView`, or as `tooLate` if the change did come.

**Cost.** A body that reads and throws takes a round trip, and is refused while the cluster is out of reach. A short wait costs one attempt.

**Test.** `stale-copies.test.ts`, "the body that throws on a stale copy runs again" and "a wait for a change", whose cases for the bug failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person read the change beside Java's, and found no fault.
