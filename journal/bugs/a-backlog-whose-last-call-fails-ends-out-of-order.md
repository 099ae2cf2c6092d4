# A backlog whose last call fails can end out of order

Reports: a review. Harm: lost data. State: open.

**Found by** a review of the rule for the order of writes.

**For users.** If four or more writes of one entry overlap, a fault holds one of them up, and the last then fails, the entry can end as an earlier confirmed write than the latest, so save again after a failed last call.

**How it showed.** Four blind puts of an entry were started. The second and third went together, since the fourth would overwrite them. The fourth was cancelled, and the second was held up and committed after the third.

**Cause.** Two attempts that are under way together can commit in either order, and nothing can be taken back. The client now refuses such a call if it has to be sent again, but it cannot stop a copy that has left.

**What a fix takes.** Without going together, 3,000 writes at a round trip of 50 ms commit 37 in 2 s, and a typist on a slow link is refused. So the leader must judge the order. [The order of writes](../decisions/client/order-of-writes.md) has what was tried. A guard on the value that the call before leaves would need no new message, and has not been tried.

**Test.** `WriteOrderTest.aBacklogWhoseLastCallIsCancelledEndsAsTheOneBefore` is expected to fail.
