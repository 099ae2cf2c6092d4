# With a spare store, one dead store stopped every group after a power cut

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of several groups.

**How it showed.** Two groups had three stores each, and there was one spare. All lost power, and one store of group 2 stayed dead. Group 1 had a leader, and committed nothing.

**Cause.** The spare was a keeper. A keeper that starts must allow for old disks under a minority of each group, and under every spare. One keeper away and three suspects are a majority of seven.

**Fix.** Spares are no keepers, unless a cold start needs every other keeper anyway. [The decision](../decisions/cluster/every-time-has-a-round.md#spares) has the other options.

**Cost.** A running cluster can lose fewer keepers. Two groups and a spare used to survive the loss of three stores at once, such as one whole group, and now survive two. That is [the case without a spare](half-of-the-stores-stop-every-group.md). From three groups on, the loss of a whole group stops no other.

**Test.** `ColdStartTest.sparesMakeItNeedNoMoreStores`, `KeeperChoiceTest`, and one in thirty of the simulation's seeds.
