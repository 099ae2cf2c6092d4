# TypeScript stored a float where the first entry had a decimal

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** a tester, beside [an earlier fix](a-computed-update-gives-a-null-decimal-a-float.md). Release 0.6.0 has it too.

**How it showed.** Java had `BigDecimal`, and TypeScript's shape `'number'`. A fraction was stored as a float, which Java could not read, in each of these places: in the first item of a list, over an integer, over a stored null, over another member's float, and in a copy under a new key of a share that was not wholly open.

**Cause.** Each kind of write guessed for itself whether it needed the first entry. And in a partial copy, any entry that had been fetched was taken for the first.

**Fix.** The encoder tells the writer of each number that would become a float. Unless the run has met a float or a decimal at that place, the collection's true first entry then decides. A computed update asks the same for a field without a value, and for an integer of which a trial run makes a fraction. An integer that the run had written before it took the sample may stay, as Java reads it as a decimal and a sample has no scale to lose.

We considered never taking a fetched entry as a sample. Each put of a new key in a partly open share would then take a round trip, so such an entry still serves for all but a fraction that it says nothing about.

**Cost.** In a share that is not wholly open, a fraction at such a place takes a round trip for the first entry. A computed update of a `'number'` that holds an integer is evaluated once more. On a very busy machine and without a cluster, the best of five runs took 30 µs for a small put (28 before), 7.5 ms for a put with 1,000 fractions (7.1), and 32 µs for an `add` (24). The runs differed by more than that.

**What is left.** In an unopened share, a blind update that computes a required `'number'` sees neither its entry nor the first. The leader denies it if the field is a decimal or missing, but makes a float of an integer. The client could fetch both entries first, which would add a round trip to each blind `add`. The leader could instead deny a program that turns an integer into a float, which needs a new flag on the wire. We have built neither.

**For users.** On an entry that TypeScript has not opened or read, an `update` that computes a fraction, such as `add: { total: 0.5 }`, stores a float if the field is declared `'number'` and holds an integer. Java cannot read that as a `BigDecimal`, so declare such a field `'decimal'`.

**Test.** The table in `fractions.test.ts`, for an open, a partly open and an unopened share. Each of its cases with a decimal failed before the fix in at least one of them. "That is added to an integer is a decimal" is expected to fail in the unopened share.
