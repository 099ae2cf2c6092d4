# Tests that changed with the second reading of the order of writes

| Test | Change | Why it is as strict |
|---|---|---|
| `OverlappingWritesTest`, `overlapping-writes.test.ts` | They also draw computed updates with four operators, and move five elements before or after an anchor | The model, faults and limits are the same, and every former kind of call is still drawn |
| "Each keystroke shows at once and stays" in `pending-orders.test.ts` | It has a third case | The two others are unchanged |
| "A call that has ended as unknown" in `write-order.test.ts` | It has a second case, with a delete | The first is unchanged |
| "A place outlives one wasted turn" in `kept-places.test.ts` | Its slot holds an object, since an unknown call that found none is now resolved before the next write | The turns and the expected ranks are the same |
| The held fetch in `write-order.test.ts` | Its story is shared with an expected failure | It demands what it did, and the other test again demands that both calls commit |
