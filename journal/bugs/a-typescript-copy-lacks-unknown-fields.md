# A copy that TypeScript builds field by field can lack the unknown fields of an original that stays

Reports: K6. Harm: lost data. State: fixed.

**Found by** reading the manual.

**How it showed.** A program builds a copy of a record, and leaves the original where it is. The copy lacks the fields that the program does not know, and nothing is refused. That happened in two cases: the copy gained a field and went into another collection, or the transaction neither read nor removed the original. The fields are gone only if a later transaction deletes the original.

**Cause.** The first case was let through on purpose, as it makes the same calls as a line in a log. In the second, the transaction has never met the original. Java knows such a copy by the identity of its strings, and JavaScript's strings have none.

**Fix of the first case.** A built object that has a value of a record which the run has met, under the same name, must name all of that record's fields.

**What was left in 0.5.0.**

- A copy of an earlier read. `put(tx, 'c', { number: shown.number })` and `put(tx, 'c', { number: form.number })` can hand the library equal values in equal states. The first is a copy, and the second a new record, which an older program must be able to make. A shape does not help: it says which fields are unknown, but not where a value came from.
- Without a shape, a copy that gains a field and is appended to a queue, while the run edits its original in place. These are the calls of the manual's edit with a line in a log. A shape settles it.

**What we tried first.**

| Attempt | Result |
|---|---|
| A connection remembers its last 2 MB of reads, and refuses a built object that has a telling value of one and lacks a field of it. A field is telling if the records mostly differ in it | It caught a container that was rebuilt with its number, and missed one under a new number or from another connection. But it [refused new records for good](an-earlier-read-refuses-a-new-typescript-record.md) if one value was equal by chance, even with a shape. A read took 2.6 µs in place of 1.4. It was taken out |
| Refuse the line beside an edit too | It broke the programs that follow that recipe of the manual of 0.4.0 |

**Fix.** [Two rules](../decisions/typescript/shapes-and-two-rules-in-typescript.md) took the place of comparing values. Once a process has met an unknown field of a shape, it stores no built record of that shape, except by `asNew` or `overwrite`. It no longer matters where a value came from, because the program says which records are new. The original cannot be deleted later either, unless it is stored again or discarded.

**Cost.** Writing records takes a shape. An older program that adds records beside a newer one's fields must call `asNew`.

**Test.** "A record that was built" in `unknown-fields.test.ts` has both cases.

**Review** of what was left in 0.5.0, by a reader who did not write it. The first argument holds, with a shape too, since equal strings and numbers cannot be told apart. The second case could be refused, but only together with the edit and its line in a log, which make the same calls. In neither case does the write remove a stored field.
