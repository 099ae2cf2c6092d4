# A copy that TypeScript builds field by field can lack the unknown fields of an original that stays

Reports: K6. Harm: lost data. State: partly fixed.

**For users.** In TypeScript, a copy that you build field by field from an earlier read lacks the fields that your program does not know.

**Found by** reading the manual.

**How it showed.** A program builds a copy of a record, and leaves the original where it is. The copy lacks the fields that the program does not know, and nothing is refused. That happened in two cases: the copy gained a field and went into another collection, or the transaction neither read nor removed the original. The fields are gone only if a later transaction deletes the original.

**Cause.** The first case was let through on purpose, as it makes the same calls as a line in a log. In the second, the transaction has never met the original.

**Fix of the first case.** Where the library cannot tell, it now refuses, and asks for a shape. A built object that has a value of a record which the run has met, under the same name, must name all of that record's fields.

**Why the second stays.** `put(tx, 'c', { number: shown.number, kg: 2 })` and `put(tx, 'c', { number: form.number, kg: 2 })` hand the library equal values in equal states. The first is a copy, and the second a new container, which an old program must be able to make while newer records exist. Java tells them apart by the identity of the string object. JavaScript's strings and numbers have none. Comparing them by value would refuse every new record that shares a status with one that the page has shown. Requiring a shape everywhere does not help: it says which fields are unknown, but not where a value came from, and it would break every program.

**Cost.** Without a shape, a line in a log that repeats a field of the record that it is about [is refused too](typescript-without-a-shape-refuses-one-version.md). The changelog has the step.

**Test.** In `edits.test.ts`, "a copy that gains a field in another collection is refused" passes, and "so is a copy of what an earlier snapshot has shown" is expected to fail. `old-programs.test.ts` no longer leaves the first case out.
