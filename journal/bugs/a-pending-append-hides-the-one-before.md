# A second pending append hides the first

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** Two optimistic transactions each moved a container into one queue. A live query found the first container in neither place.

**Cause.** Each transaction numbered its previewed appends from 0, so they had the same keys.

**Fix.** A preview's key counts the previews that its copy has already.

**Test.** "Pending appends queue behind each other" and the seeded test in `pending-orders.test.ts`.
