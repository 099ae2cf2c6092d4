# `history` finds nothing for a UUID key in capitals

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** TypeScript's `history` gave no commit for a key that `put` and `get` took. Java's with a text, and so `hawser history`, did the same.

**Cause.** Keys were compared as text, and a stored UUID is shown in small letters.

**Fix.** Both clients ignore the case of those parts of a stored key that are UUIDs, also in a tuple.

**Test.** `bad-arguments.test.ts` and `SoughtValuesTest`.
