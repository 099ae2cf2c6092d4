# A backlog whose last call fails can end out of order

Reports: a review. Harm: lost data. State: fixed.

**Found by** a review of the rule for the order of writes.

**How it showed.** Four blind puts of an entry were started. The second and third went together, since the fourth would overwrite them. The fourth was cancelled, and the second was held up and committed after the third.

**Cause.** Two attempts that are under way together can commit in either order, and nothing can be taken back.

**Fix.** Writes that go together form [a chain](../decisions/client/order-of-writes.md#chains), in both clients. Each attempt names the one before it, and the leader denies it unless that has committed. So they commit in their order, and nothing rests on a later call.

**Cost.** A link has a guard of about 20 bytes, and a leader remembers 16,384 links at most. A link that goes astray makes those behind it run again. A cluster that still has servers of 0.6.0 gets such writes one at a time. Calls outside a backlog are sent as before, and 3,000 writes at a round trip of 50 ms still commit within 2 s.

**Test.** `WriteOrderTest.aBacklogWhoseLastCallIsCancelledEndsAsTheOneBefore`. `OverlappingWritesTest.aBacklogCommitsInItsOrderWhicheverOfItsCallsFail` and its twin in `overlapping-writes.test.ts` draw backlogs, and fail if the leader ignores the guard.
