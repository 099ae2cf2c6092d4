# A TypeScript number takes another entry's digits

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** A map's first entry held the decimal of `new BigDecimal(19.99)`, with 48 digits. A program whose shape had `'number'` put 19.99 under a new key, and the long decimal was stored, which it could not read back. An `update` could not repair that. With `'bigint'`, a spread turned 5.00 into 5.

**Cause.** To keep the scale, a number was written as any decimal that the run had met and that rounded to it.

**Fix.** A stored decimal is kept only if it equals the number exactly, by `compareNumbers`. A collection's first entry lends only its type, and another collection lends none to a field that holds floats. A computed update that leaves a decimal's value as it is keeps its scale.

**Cost.** A built 12.5 under a new key is stored as 12.5, where it used to take the scale of a first entry of 12.50.

**Test.** "A number keeps its own digits" and "generated numbers" in `stored-forms.test.ts`.
