# A move in a full cluster hangs, and its share cannot be deleted

Reports: none. Harm: hang. State: fixed.

**Found by** the tester of several groups.

**How it showed.** An operator ordered a move in a full cluster, and then tried to delete the share to make room. The move waited for room, and the deletion for the move.

**Cause.** A target logs no piece while a heap is full, and it called a move off only if it had logged one.

**Fix.** The target calls the move off whenever it has no room for a piece, the first included. That covers the moves of splits and merges too. A merge begins no further moves while a heap is full.

**Cost.** A move in a full cluster no longer waits for room, and must be ordered again.

**Test.** `LittleRoomTest.aMoveThatHasCopiedNothingWhenTheHeapsFillIsCalledOffAndItsShareCanBeDeleted` failed before the fix.
