# `returning` let a number replace a decimal

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of public reports.

**How it showed.** In TypeScript, `{ set: { fee: 13.5 }, returning: ['fee'] }` stored a float over a decimal, and Java could no longer list the map.

**Cause.** A value that a later step uses moves from the update's patch into its program, and only the patch was checked.

**Fix.** Such values pass the same check.

**Test.** "a number cannot replace a decimal by being returned or computed with" in `computed-updates.test.ts`.
