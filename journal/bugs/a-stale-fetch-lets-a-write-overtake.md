# A call whose first fetch is stale is overtaken by later writes

Reports: a tester. Harm: wrong answer. State: open, without a test.

**Found by** bursts of overlapping writes on three real servers.

**For users.** In a share that is not open, one connection's overlapping writes of an entry can end as an earlier one if a body first reads a busy entry, so await each such write.

**How it showed.** One thread started six writes of one entry in a share that was not open, and every other one read the entry first. All committed, but 42 of 243 bursts ended as the fifth. No fault was needed.

**Cause.** A body waits briefly for its fetch. If the answer was that the entry had changed, the run ended before its write, and the call took no place in the entry's line. Only a run that was unwound to wait for its fetch took one. In the simulation no body waits, so it never met this.

**Fix.** A run that ends on a stale fetch takes a place at that entry too. That was not enough for a body that first reads another, busy entry: 53 of 144 bursts still ended wrongly, and none of 138 once later calls also waited for its next run. They do so for about 250 ms at most, as for any body.

**What is left.** TypeScript keeps the order for the same entry, but not if a body first reads another entry of a share that is not open: 92 of 100 bursts ended wrongly while that entry was busy. By the code, a first run that stops at an entry in doubt still lets later writes pass.

**Test.** `OverlappingRemoteWritesTest`.
