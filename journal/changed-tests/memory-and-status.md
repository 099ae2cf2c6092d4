# Tests that changed with the count of memory, and with the status

| Test | Change | Why it is as strict |
|---|---|---|
| `ShareObjectsTest`, `MovesTest` and `FullClusterTest` of the store | Where they compare the sizes of two copies, they use `leastBytes` for `heldBytes` | That is the old formula under a new name. `heldBytes` now also depends on how the pages lie, and `CountedHeapTest` holds it |
