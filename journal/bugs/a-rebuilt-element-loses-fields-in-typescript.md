# A rebuilt element or an updated nested field loses unknown fields, in TypeScript

Reports: K26. Harm: lost data. State: fixed.

**How it showed.** `update` replaced a nested object as a whole. An element of an array or set that was rebuilt field by field lost the fields that the program did not name.

**Cause.** Neither was treated as an edit, though a built record is one everywhere else.

**Fix.** `update` edits each field as `put` does. Elements have no identity, so an edit that drops one and adds a built one is refused with a `TypeError` if the dropped one has a field that no added one names. TypeScript has no declared fields, so that stands in for Java's unknown fields. An array that is changed inside a record that was read still replaces the stored one, as that record does.

**Cost.** An update of a nested object, and a put of an array of built records, now read the key. A program that replaces an element by one without an optional field must name that field with null, or use `overwrite`.

**Test.** `edits.test.ts`, "an update keeps the nested fields" and "an element that is rebuilt without one of its fields is refused", which failed before the fix. The report had no reproduction.
