# A TypeScript index says "none" while it has left out an entry that it cannot read

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a review of the hazards that the manual called limits.

**How it showed.** A container did not fit the shape. The index left it out with a warning on the console, so `findAny` found no container of that number, and a program could put it into a second slot. A filter did the same.

**Cause.** An index was meant to stay usable beside one bad object.

**Fix.** `find`, a `findAny` that misses, and a filter's `entries` throw while an entry is unreadable. `skippingUnreadable()` makes an index or filter that accepts the gap.

**Test.** "An entry for which the function throws" in `local-index.test.ts`.
