# A TypeScript decimal differs from the same decimal of Java or HTTP

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** With `new Decimal('0.00000025')`, `find` missed the entry, a true guard failed, and a unique index took a duplicate.

**Cause.** The text was stored as it was given, while Java stores `2.5E-7`.

**Fix.** A `Decimal` takes Java's text when it is made, and so also when an old one is read. [An index](a-null-from-http-passes-a-unique-index.md) does the same with what 0.4.0 has stored. `hawser index find` takes a decimal without its exponent too.

**Cost.** A decimal's `text` may differ from what it was made of.

**Test.** The decimals in `bad-arguments.test.ts` and `over-http.test.ts`.
