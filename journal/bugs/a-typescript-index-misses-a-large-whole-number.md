# A local index in TypeScript misses a large whole number

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** The double 10^18 did not find the long and the decimal of that value, though the cluster's index did.

**Cause.** The index gave only decimals a normal form, and left a whole double beyond 2^53 a float.

**Fix.** Every number gets the normal form of `values/numbers.ts`, which rests on the one exact comparison.

**Cost.** Building an index of 10,000 decimals took 105 ms against 93 to 100, on a busy machine.

**Test.** "Generated numbers" in `stored-forms.test.ts`.
