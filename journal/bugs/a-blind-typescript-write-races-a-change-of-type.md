# A blind TypeScript write can undo a change of a field's type that it has not seen yet

Reports: 51. Harm: lost data. State: open.

**For users.** A blind TypeScript write can store a float in a field that another program has only just made a decimal.

**Found by** reading, beside [the same loss in an unopened share](a-typescript-put-to-an-unopened-share-changes-types.md).

**How it showed.** A newer program stores a decimal where a float was. Before that commit reaches an older program, the older sets the field to 0.25. It stores a float, which Java does not read as a decimal. A moment later it would have stored a decimal. The window is the age of the snapshot or the glimpse, once in the life of each field.

**Cause.** A leader checks the names of the fields that a blind write replaces, but not their types.

**What was weighed.** The client could read, or guard, each field to which it writes a fraction. Blind updates of one field would then conflict and run again, which the manual promises that they do not, and a page's quick edits could commit out of order. The right fix is a new guard by which a leader compares only the tags of some fields. It needs a new message in the protocol, and has not been built. It would not cover a put under a new key, which only another entry can warn. Java reads no float as a decimal, so it can widen only whole numbers without rewriting them, and a whole number that races such a change stays readable.

**Test.** "A blind update keeps a decimal that has replaced a number since its snapshot" in `edits.test.ts` is expected to fail.
