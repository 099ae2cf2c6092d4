# Updates of different fields waited for each other until most were refused

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the TypeScript client.

**How it showed.** At a round trip of 100 ms, 40 updates a second alternated between a `set` and an `add`. They passed one for each round trip, and 60% were refused.

**Cause.** Every update has a guard which says that the object is a record, and both clients took that for a condition.

**Fix.** Only a guard that names a field is a condition.

**Test.** "Updates of different fields are all sent before any is answered" in `write-order.test.ts`.
