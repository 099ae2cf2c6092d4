# A call whose first run was cut short was overtaken by later writes

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** bursts of overlapping writes on three real servers. No release promised this order.

**How it showed.** One thread started six writes of one entry in a share that was not open, and every other one read the entry first. All committed, but 42 of 243 bursts ended as the fifth. In TypeScript, 92 of 100 ended wrongly if the bodies first read another, busy entry. No fault was needed.

**Cause.** Later calls waited for a call's first run, and then took its writes for known. But a run can end before it has come to them: at a fetch, at an entry that has changed or is in doubt, or by an exception that a stale read caused. A call under another connection's id had no place at all while the id was adopted, and in Java never got one.

**Fix.** In both clients, later writes wait for a call's first *whole* run, unless it is slow. A run that is cut short also takes a place at the entry that stopped it. Our first fix did this only for a fetch that found its entry changed, and only in Java.

**Cost.** A write waits for the fetches of earlier calls, even if those turn out to write nothing. [The decision](../decisions/client/order-of-writes.md#runs-that-are-cut-short) has the limits of that wait.

**Test.** `OverlappingRemoteWritesTest`, the four last cases of `WriteOrderTest`, and "a call whose first run is cut short" in `lost-group.test.ts`.
