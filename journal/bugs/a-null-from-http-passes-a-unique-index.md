# The same value from HTTP and TypeScript passes a unique index if a part of it is null

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** Two boxes got the slot `{"block":"A","row":12,"tier":null}`, one through each interface, and each `find` gave only its own.

**Cause.** HTTP stores a null field, the libraries mostly leave it out, and an index compared bytes.

**Fix.** An index now compares the `NormalForm` of values, which has no null fields. Having HTTP leave them out was rejected. To Java a null list differs from a missing one, so a read and a write over HTTP would have changed it, and the values that are stored already would have stayed unequal.

**Cost.** A store takes an indexed record, collection or decimal apart. Indexes are built at each start, so no format changes, and a group compares in the new way once its leader is upgraded. Entries that now count as equal stay, and `hawser index create` lists them.

**Test.** The seeded test in `over-http.test.ts` stores values through each interface, and finds, guards and repeats them through the other.
