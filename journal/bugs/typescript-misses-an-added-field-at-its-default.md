# TypeScript's guards and indexes miss an added field at its default

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a review of the limits that the manual named.

**How it showed.** Java leaves out an `@Added` field that is zero, false or empty. TypeScript read it as undefined, even where its type said `number`. So a guard for 0 failed, an index left the entry out, and an `add` threw.

**Cause.** No shape could say that a missing field is zero.

**Fix.** A number or boolean without `?` is read as 0 or `false` if it is missing, as Java's primitive is, and a copy leaves it out again. Guards, indexes and computed updates use what is read. A guard for an empty collection passes on a missing one, which is still read as undefined, since a shape does not tell an array from a `Set`. With `?`, a missing field is null, as Java's `Integer` is. We did not let a guard for 0 pass there, as it would then pass on a real null. A tester of this fix found two more cases: a guard for null on such a zero passed, and now throws, and a copy left the zero out where its new shape had `?`.

**Cost.** A computed update that loads such a missing field reads its key, since only the client can tell it from a renamed one. `min` and `max` now start from 0 there. A guarded computed update took 49 to 59 µs in the client against 45 to 50, on a busy machine.

**Test.** "A missing field" in `missing-fields.test.ts`.
