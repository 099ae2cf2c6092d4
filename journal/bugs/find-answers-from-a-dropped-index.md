# `find` answers from a dropped index, so it misses entries and a duplicate commits

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of several groups.

**How it showed.** In a partition, a unique index was widened by a drop and a creation under one name. On the other side `find` still went by the old one, and a duplicate committed.

**Cause.** Both commands returned once the directory had them. A gateway and a leader that had not heard went by their copies.

**Fix.** Every data group now logs each order about indexes. A leader answers only from an index that its copy of the directory has, and only if that copy is as new as its log. The commands return once all groups have logged the order, or all gateways have heard of it and all groups in reach have logged it. `Reach` waits for that, as it does for a revocation. Having each `find` read the directory afresh would also do, but lookups must work while the directory is down.

**Cost.** Each command takes about 0.2 s longer, and fails as unavailable while a gateway and a data group are both out of reach. It needs version 9 of the cluster.

**Test.** In `DroppedIndexTest`, `aReplacementDoesNotReturnWhileAGatewayAndAGroupMayGoByTheOldOne` and `aUniqueOneRefusesNothingOnceItsDropHasReturned`.
