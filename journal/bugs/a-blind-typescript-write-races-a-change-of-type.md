# A blind TypeScript write undid a change of a field's type that it had not seen yet

Reports: 51. Harm: lost data. State: fixed.

**Found by** reading, beside [the same loss in an unopened share](a-typescript-put-to-an-unopened-share-changes-types.md).

**How it showed.** A newer program stores a decimal where a float was. Before that commit reaches an older program, the older sets the field to 0.25. It stores a float, which Java does not read as a decimal. A moment later it would have stored a decimal. The window is the age of the snapshot or the glimpse, once in the life of each field.

**Cause.** A leader checked the names of the fields that a blind write replaces, but not their types.

**Fix.** If an object has been written since the snapshot, the leader denies a put or a blind patch that has a float where it has a decimal, or what JSON makes of one of its typed values (`LostTypes`). It compares at every depth, and also the results of computed updates. The next run sees the object, and keeps the type or is refused.

The first guess was that this takes a new guard. It does not, since the stored and the written tags say all, and so clients of 0.4.0 gain too. Reading each such field would have made blind updates conflict.

A put under a new key replaces nothing, and [has a page of its own](a-racing-typescript-put-misses-the-first-entrys-type.md). A whole number over a decimal is not checked, as every program reads it alike.

**Cost.** The leader compares the two objects for each blind write to a busy key. A deliberate change of type runs once more if it races another write.

**Test.** "A blind update keeps a decimal that has replaced a number since its snapshot" and those after it in `edits.test.ts`, and `UnseenWritesTest.soDoesWhatMayBeALaterValueWithoutItsType`.
