# Writers on a far server hold still the views that have its group beside another

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of [the rules for views in a partition](views-against-real-time.md).

**How it showed.** The only replica of a group was a second late each way, and a process wrote through that server. A view of that group and a healthy one stood still for as long as that lasted, over 50 s, and the slow share was not set aside. Calls on the healthy share through that view committed, but returned only at their deadline. No view was wrong.

**Cause.** The far server's gateway has no majority of the stores in time, so it goes on with a side, and its group warns of that. No view may move with groups of two sides. But the group still answers, so it does not count as lost. A gateway that hears both sides of a real split, and cannot pass messages between them, does the same.
It is a cost of keeping views in the order of real time. It cannot happen where every group has a replica on every store.

**Fix.** [Sides are gone](../decisions/cluster/order-without-clocks.md). The far gateway waits for its majority, and no view is held still.

**Cost.** Each commit through the far server takes two of its long round trips.

**Test.** `FarGroupTest.alsoWhileAProcessWritesThroughThatStore` failed before the fix.
