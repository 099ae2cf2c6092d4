# With several groups, a tenant far below its tenth is refused

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** a tester of the first fixes of 0.7.0. No release had it.

**For users.** Once `DATA` is at 45%, a token whose shares lie in several groups and differ much in size can be refused as `QUOTA` below its tenth of a heap. Give its large shares a size with `hawser quota set`.

**How it showed.** With four groups, another tenant took `DATA` to 46%. A tenant with one share of 3.9% of the heap could then not grow.

**Cause.** [Each group allowed a tenant](a-token-for-many-shares-fills-the-cluster.md) the tenth divided by the number of all groups.

**Fix.** It is divided by the groups that have shares of the tenant. So one share, or a colocated tenant, has the whole tenth.

**What is left.** The parts are equal, as a leader does not know the sizes of shares in other groups. Allowing the whole tenth in each group would let one tenant fill a server again. The leaders would have to exchange their sums.

**Cost.** None, as the leader went through those shares already.

**Test.** `ConfinedWriterTest.aTenantInOneOfSeveralGroupsHasItsWholeTenth`. `soHasOneWithEmptySharesInTheOthers` is expected to fail.
