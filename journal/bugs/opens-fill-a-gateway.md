# Opens are never refused, and can fill a gateway

Reports: K28. Harm: crash. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** From reading, and then in the simulation: one reader opened 10 MB of shares through a gateway with a heap of 8 MB, and got them all.

**Cause.** The hub copied whatever a session asked for.

**Fix.** Copies, those that are still arriving included, may take the data up to 70% of the heap. A copy of all that the server's own replicas hold always fits. The hub gives up a copy that passes the limit. An open of it fails with a reason, and a session that was resumed with it is sent elsewhere.

**Cost.** An open or a backup that would take a gateway past 70% of its heap now fails. It may have succeeded before.

**Test.** `BoundedMemoryTest.theSharesThatAGatewayIsAskedToOpenFit`, which failed before the fix.

**Review.** A second person read the change, and saw its test pass. It has not been tried on a real server. Copies may take more of the heap than [the data that has ended one](remembered-deletes-overrun-a-full-heap.md), so try that next.
