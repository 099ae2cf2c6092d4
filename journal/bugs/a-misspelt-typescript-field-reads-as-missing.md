# A misspelt or renamed field reads as missing in TypeScript

Reports: none. Harm: wrong answer. State: fixed.

**Found by** looking for the siblings of the Java field that reads as zero.

**How it showed.** With the shape `{ wieghtKg: 'number' }`, a box of 21 tonnes was read with an undefined weight, for which every comparison is false. A put or an update with a misspelt name stored a second field.

**Cause.** Any field of a shape could be missing, and any other could be written.

**Fix.** A read throws if a number or boolean is missing while the record has a field that the shape lacks. `'number?'` declares one that may be missing. A write throws if it names a field that the shape lacks, unless the record was read with that field and has it unchanged.

At first we did not do the same for texts and nested records, for fear that a careless shape would stop a page on the day that a newer program stored its first field. They were still read as missing in silence. Now they follow Java's rule, and so do collections: only an unknown value of the same kind counts, and for a record only one that shares a field's name. `?` excuses a scalar, and `optional` a record or collection. A guard or a computation with such a field throws too.

**Test.** "A misspelt field" in `shapes.test.ts`, and "a field that an unknown one may hold" in `missing-fields.test.ts`.
