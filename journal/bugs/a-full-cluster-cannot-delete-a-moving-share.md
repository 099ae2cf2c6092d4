# A move in a full cluster hangs, and its share cannot be deleted

Reports: none. Harm: hang. State: open.

**Found by** the tester of several groups.

**How it showed.** An operator ordered a move in a full cluster, and then tried to delete the share to make room. The move waited for room, and the deletion for the move.

**Cause.** A target logs no piece while a heap is full, and it called a move off only if it had logged one.

**Test.** `LittleRoomTest.aMoveThatHasCopiedNothingWhenTheHeapsFillIsCalledOffAndItsShareCanBeDeleted` is expected to fail.

**For users.** A share that is told to move in a full cluster cannot be deleted until it is told to move back.
