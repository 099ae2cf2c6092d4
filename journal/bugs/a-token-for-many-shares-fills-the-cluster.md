# A token for several shares could fill the cluster

Reports: none. Harm: security. State: fixed.

**Found by** a review of the fix for [a writer of one share](a-writer-of-one-share-can-fill-the-cluster.md).

**How it showed.** A token that spread its writes over six shares, or only created shares, took the heaps to 50%. Nobody else could then grow.

**Cause.** The default quota held for each share, and assured each a tenth of a heap.

**Fix.** From 45% on, the cluster [counts as full](../decisions/store/confined-shares.md#many-shares) for a confined identity whose shares take more than a tenth together. One that has 100 shares creates no more from there on, or beyond 90,000 shares.

**What it does not cover.** Each of five tenants may still take its tenth. A gateway judges creations by the heaps' last reports, so many that arrive at once can pass the point together.

**Cost.** Such an identity is refused from 45% in place of 50%, unless its shares have quotas. From 40% on, each sample has a second message. From 45% on, a leader adds up each such tenant's shares once a second. Below that, and without security, a commit pays nothing.

**Test.** `ConfinedWriterTest.aTokenThatSpreadsOverManySharesLeavesRoomForASmallTenant` and `aTokenThatCreatesSharesLeavesRoomForTheOthers`.
