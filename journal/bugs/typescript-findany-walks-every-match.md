# TypeScript's `findAny` walks through every match

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** a trial of 0.5.0 as a user.

**How it showed.** A transaction that filled 3,000 of 30,000 free slots took 2.7 s, where Java took 0.39.

**Cause.** It copied all matching keys to find the smallest.

**Fix.** The index keeps each attribute's entries in order.

**Test.** `local-index.test.ts` compares the answers with a scan. None counts the work.
