# A token that may write the 256 oldest shares can fill the cluster

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the limits, in the fix for [a writer of one share](a-writer-of-one-share-can-fill-the-cluster.md).

**How it showed.** A first application made 256 shares before a second made one. The first's token then added to one share until both got `CLUSTER_FULL`.

**Cause.** The gateway looked only at the 256 oldest shares, to bound its cost.

**Fix.** It looks at all shares. For each set of grants it remembers one share that they may not write, or the revision up to which there was none.

**Cost.** A sample costs one lookup in place of up to 256 matches. The first for a set of grants looks at the shares until it finds one.

**Test.** `ConfinedWriterTest.aTokenForAllTheOldSharesLeavesRoomForALaterOne`.
