# A TypeScript update stored a float in a decimal field that had no value

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester. Release 0.6.0 has it too.

**How it showed.** Java's `BigDecimal total` was null, and TypeScript's shape had `'number?'`. An update that set it to `field('price').times(3)` stored the float `0.30000000000000004`, and Java could no longer read the record. A plain `set` stored a decimal, as the map's first entry had one. So it went with `max` and `add`, with a put that filled the field, and in an unopened share with any write after a read of the entry.

**Cause.** A computed update asked only the entry itself for the field's type, and so did a put that replaced an entry. In an unopened share, the sample was the first entry that the call had fetched, which was that very entry.

**Fix.** A field without a value takes the sample's decimal, however it is written, and is then computed in decimal. A fetched entry is no sample for itself. [A later fix](typescript-stores-a-float-where-the-first-entry-has-a-decimal.md) covers nested records and other cases.

**Cost.** In an unopened share, such a write takes a round trip for the sample, and so does a computed update of a `'number?'`, for its entry. A put with a fraction takes the entry that it replaces apart once more. We did not time that.

**Test.** "Has a computed field take the type that a set one would" in `unions.test.ts`. It failed before the fix, and again before each further case was mended.
