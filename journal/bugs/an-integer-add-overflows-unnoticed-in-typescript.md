# A computed update overflows an 'integer' unnoticed

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** An `add` took a field of the shape `'integer'` beyond 2^53, and committed. Its own program could no longer read the map. A stored 1.5 was also read as an integer.

**Cause.** The field was declared to the leader as a `long`.

**Fix.** Programs have the type `SAFE_INTEGER` from version 12, and the client checks the same bound. A read checks that the value is whole. Comparisons in the program would have needed no new type, but would have used up its instructions. Until a rolling upgrade has reached version 12, only the client's copy is checked.

**Cost.** None.

**Test.** "An integer overflows at 2^53" in `missing-fields.test.ts`, and "is not read as an integer" in `stored-forms.test.ts`.
