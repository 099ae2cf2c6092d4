# An upgrade can fill a cluster that has very many tiny shares

Reports: none. Harm: broken promise. State: open.

**Found by** a tester of the limits, in the fix for [small shares](small-shares-run-the-stores-out-of-memory.md).

**How it showed.** Three servers with both roles and 400 MB held 48,000 shares of one object each. The first upgraded server took `DATA` from 16% to 53%, and all growth was refused. Its live heap was 81 to 116 MB, and 178 MB were counted.

**Cause.** `GroupState.heapUse` adds a share's own 1 KB to the objects. So `Heap.report` sets aside half as much again for a log that those bytes never make, and as much again for a gateway's copy. With the pages that is 2.7 KB for each share.

**What is left to try.** `Heap.Use` and `Room` need a third kind of bytes, which makes no log. That gives back only a fifth, as the room for copies is meant. Nothing tells an operator beforehand but the changelog.

**For users.** A share counts about 2.7 KB more than in 0.6.0, so an upgrade can fill a cluster with tens of thousands of tiny shares. Raise `memory` first.

**Test.** `FullClusterTest.noRoomIsSetAsideForALogOfASharesOwnStructures` of the store is expected to fail.
