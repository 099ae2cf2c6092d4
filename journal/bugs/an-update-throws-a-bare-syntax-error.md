# A computed update threw a bare `SyntaxError`

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A TypeScript program added to a field that its shape calls `bigint`, and that held the decimal 1.50. The error named neither the field nor the key.

**Cause.** The text went to `BigInt` unchecked, and only a `TypeError` or a `RangeError` is explained.

**Fix.** Such a value gives the `TypeError` that the manual promises for a wrong type.

**Cost.** None.

**Test.** "An update names the object whose decimal is no bigint" in `edits.test.ts`.
