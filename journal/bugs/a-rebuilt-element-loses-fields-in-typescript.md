# A rebuilt element or an updated nested field loses unknown fields, in TypeScript

Reports: K26. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** `update` replaced a nested object as a whole. An element of an array or set that was rebuilt field by field lost the fields that the program did not name.

**Cause.** Neither was treated as an edit, though a built record is one everywhere else.

**Fix.** `update` edits each field as `put` does. Elements have no identity, so an edit that drops one and adds a built one is refused with a `TypeError` if the dropped one has a field that no added one names. TypeScript has no declared fields, so that stands in for Java's unknown fields.

**Cost.** An update of a nested object, and a put of an array of built records, now read the key. A program that replaces an element by one without an optional field must name that field with null, or use `overwrite`.

**Test.** `edits.test.ts`, "an update keeps the nested fields" and "an element that is rebuilt without one of its fields is refused", which failed before the fix. The report had no reproduction.

**Review.** A second person broke it in four ways. An object or array that was assigned inside a record that was read lost its unknown fields, and is now an edit of what that field had. A copy of one element hid that another was rebuilt, so the fields are now counted. Adding an element threw if another was changed in place, or was copied with a nested record. And the check took time by the square of the list's length. Seven tests in `edits.test.ts` failed before those fixes. The price is that an edit which drops an element with an optional field, and copies others that lack it, throws. It takes two puts.

**Since then** nothing is merged, and such a write is refused. See [unknown fields in TypeScript](../decisions/typescript/unknown-fields-in-typescript.md).
