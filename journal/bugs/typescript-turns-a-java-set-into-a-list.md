# TypeScript turns Java's set into a list

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** With the shape `tags: ['string']`, a put of `[...box.tags, 'dented']` replaced a set by a list, and Java could no longer read the map.

**Cause.** A shape does not tell lists, sets and maps apart, and no stored tag of theirs was compared.

**Fix.** A write throws if it has another of the three than the run has met in that place of the same collection: in what it replaces, in the first entry, or in what it has read. The leader denies a blind write if the other kind has arrived since the snapshot. Only a map fits `[keys, values]`. We do not turn the array into a set, as that would drop its order and its repeats. An array that a program puts into an empty collection is a list. We first let other collections of the same shape count, and a tester showed that this refused a plain copy of a set's elements.

**Cost.** Changing the kind takes `overwrite` or the shape `'any'`. A run that meets a nested collection walks its written values once more. An edit of a box with 20 parcels took 294 to 324 µs in the client against 242 to 285, on a busy machine. A flat `get` and `put` took the same as before.

**Test.** "A list, a set and a map" in `stored-forms.test.ts`, and "a blind put is refused if a set has arrived" in `stored-types.test.ts`.
