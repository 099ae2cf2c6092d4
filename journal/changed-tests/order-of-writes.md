# Overlapping writes end as the last

| Test | What changed | Verdict of a second reader |
|---|---|---|
| `ContentionTest.onlyOneOfAProcessQueues...` | It needs four calls to get two blind writes in flight | As strict, since all its assertions stand |
| Two tests of order in `lost-group.test.ts` | The second call must wait for the first one's commit | Stricter |
| The random orders in `pending-orders.test.ts` | Only one pending call at a time sets the note | Weaker, as nothing checked two pending writes of one entry. A new test there does, for both outcomes and both orders of answer and frame |
| The held fetch in `write-order.test.ts` | It is no longer expected to fail, and holds the fetch for 1 s in place of 10 | Right for what it demands, as a fetch that is stuck keeps its place in its own share |
