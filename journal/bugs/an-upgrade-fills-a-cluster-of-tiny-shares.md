# An upgrade can fill a cluster that has very many tiny shares

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the limits, in the fix for [small shares](small-shares-run-the-stores-out-of-memory.md).

**How it showed.** Three servers with both roles and 400 MB held 48,000 shares of one object each. The first upgraded server took `DATA` from 16% to 53%, and all growth was refused. Its live heap was 81 to 116 MB, and 178 MB were counted.

**Cause.** `GroupState.heapUse` added a share's own 1 KB to the objects. So `Heap.report` set aside half as much again for a log that those bytes never make, and as much again for a gateway's copy that nobody had asked for.

**Fix.** They are a third kind of bytes, which counts once. A gateway's copy counts when it is made. The same upgrade now takes `DATA` to 33%, and writes go on. The kilobyte that remains is really taken, and 0.6.0 ran out of memory for not counting it.

**Cost.** A cluster can now hold more tiny shares than one gateway can copy at once, and an open beyond 70% fails as before. For the same data a gateway has more room than it had.

**Test.** The store's `FullClusterTest.noRoomIsSetAsideForALogOfASharesOwnStructures` and `aSharesOwnStructuresCountOnceBesideAGatewayAndForTheOtherServers`.
