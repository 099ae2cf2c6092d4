# TypeScript adds to a decimal in binary

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** An update that added 0.2 to the decimal 0.10, through the shape `'number'`, stored the decimal 0.30000000000000004.

**Cause.** The client computes such an update itself, and did so with doubles.

**Fix.** In an update that uses such a field, each operation is exact on the digits that its operands are printed with. Its result is the nearest double, so that the program can still read what it stores.

**Cost.** Only those updates pay, which read their key already.

**Test.** `decimal-sums.test.ts`.
