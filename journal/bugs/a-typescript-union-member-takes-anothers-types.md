# In TypeScript, a union's member took the stored types of another

Reports: none. Harm: wrong answer. State: fixed.

**Found by** two testers.

**How it showed.** `Load(double amount)` was stored with a decimal if the first entry was a `Fee(BigDecimal amount)`, and could then not be added to. A `Zone(Set stops)` was refused while the first entry was a `Route(List stops)`.

**Cause.** The types that a run has met were kept by path and by shape, which all members share.

**Fix.** They are kept by member too. An update that names no member takes the types of the one that it finds, for which it is guarded.

A `'number'` under a new key is a decimal only if the run has met a decimal in that member's field, as it is a float in an empty map. So a field in which Java needs decimals with fractions must be declared `'decimal'`. A search of the collection for the member would only have been a better guess. A shape that lists all members' fields together declares them to be one field, and still treats them so.

**Cost.** A string is joined for each field of a member that is written. Encoding a small member took 3.3 to 3.6 µs, against 3.5, on a busy machine.

**Test.** "Keeps each member's types to itself" and the two tests of updates after it, in `unions.test.ts`. The test of a member that has come since the snapshot passed before the fix too, and guards against a flaw in it. The others failed.
