# TypeScript adds to a decimal in binary

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** An update that added 0.2 to the decimal 0.10, through the shape `'number'`, stored the decimal 0.30000000000000004.

**Cause.** The client computes such an update itself, and did so with doubles.

**Fix.** Each operation for such a field is exact on the digits that its operands are printed with. The first fix stored the nearest double, which was [another bug](a-typescript-update-stores-a-rounded-decimal.md).

**Cost.** Only those updates pay, which read their key already.

**Test.** `decimal-sums.test.ts`.
