# Tests that changed with the count of memory, and with the status

| Test | Change | Why it is as strict |
|---|---|---|
| `ShareObjectsTest`, `MovesTest` and `FullClusterTest` of the store | Where they compare the sizes of two copies, they use `leastBytes` for `heldBytes` | That is the old formula under a new name, but it is less strict. The last two also look at their one share, where they looked at the whole group. The change hid [a bug](../bugs/a-restart-makes-a-share-larger.md), so `LoadedSizeTest` now compares `heldBytes`, which `CountedHeapTest` holds against the real heap |
| `MovingShareTest.theSourceFreesTheShare` | The count after the move must be 95 to 105% of that before, and no longer 100 to 110% | The count now follows the pages, and a loaded share's are tighter, so it is 97%. The band is as wide as before, and one copy that is kept or missed lies outside it. A second reader agreed, and noted that it now misses a count that is up to 5% too low |
| `PartialCutTest.statusHearsAServerThatItReachesOnlyByWayOfAnother` | It demands that the gateway's cut path is the one problem, where it demanded none | The server must still be heard. That the cut went unnamed was the bug |
| `CommandsTest` | A second server on a folder in use exits with 75 for 78 | The first may be just ending, so another start can succeed |
| `LargeSharesTest` | Its made-up status has the new, empty list | It asserts the same |
