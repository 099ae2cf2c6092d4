# A TypeScript update stores a rounded decimal

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** Through the shape `'number'`, adding 0.00000001 to the decimal 1234567890.12 stored 1234567890.1200001, and adding 0.25 to 9000000000000000 changed nothing.

**Cause.** [The first fix](typescript-adds-to-a-decimal-in-binary.md) turned each exact result into the nearest double. It also computed the floats of the same update in decimal.

**Fix.** An operation whose result goes into such a field, or into a comparison with one, throws unless a number prints as its exact result. Storing all digits would have left a record that the program cannot read. Other fields are computed as the leader does.

**Cost.** An update that was rounded now throws, and says to declare the field `'decimal'`. Only updates of such fields pay for the comparison.

**Test.** `decimal-sums.test.ts`, which tries each of 320 sizes of the two operands.
