# The last of several overlapping writes is refused in an outage that the others sit out

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** `FeedBurstTest`, which failed from b5318255 on.

**How it showed.** A history's disk hung for eight seconds under 300 updates of one entry. All committed but the last, which was refused as unavailable with most of its deadline left. So the entry ended as any of the others.

**Cause.** [The order of writes](../decisions/client/order-of-writes.md) holds the last call back. A call that has been sent waits for its answer, but one that waits in the client is refused as soon as its group counts as lost.

**Fix.** In both clients, a call that has read nothing waits for as long as the calls before it do. It then waits up to a second for the news that the outage has ended, which may come after their answers. A call that has read is still refused at once, as it is in any other line.

**Test.** `FeedBurstTest` and `lost-group.test.ts`.
