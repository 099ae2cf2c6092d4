# A token that may write the 256 oldest shares can fill the cluster

Reports: none. Harm: security. State: open.

**Found by** a tester of the limits, in the fix for [a writer of one share](a-writer-of-one-share-can-fill-the-cluster.md).

**How it showed.** A first application made 256 shares before a second made one. The first's token then added to one share until both got `CLUSTER_FULL`.

**Cause.** `WriterSamples.isConfined` looks only at the 256 oldest shares, to bound its cost.

**What is left to try.** It could look at all shares, and keep the answer for each identity and version of the directory. A token that may create shares can also fill the cluster with many small ones, which needs a default for their number.

**For users.** Without a quota, a token can fill the cluster if it may write the 256 oldest shares, or may create shares. Give such tenants quotas.

**Test.** `ConfinedWriterTest.aTokenForAllTheOldSharesLeavesRoomForALaterOne` is expected to fail.
