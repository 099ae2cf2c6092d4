# A TypeScript update that set `$type` to `undefined` removed it

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester. Release 0.6.0 lets an update change any `$type`.

**How it showed.** `set: { $type: edit.$type, count: 2 }`, from an edit that had no `$type`, committed. The record was then no member of its union, and Java could not read the map.

**Cause.** An update may set the `$type` that its `onlyIf` requires. Where `onlyIf` required none, the two were equal, as both were `undefined`.

**Fix.** An undefined `$type` is refused like any other change of it.

**Cost.** It takes one comparison, in an update that names `$type`.

**Test.** "Has no $type removed by an update that sets it to undefined" in `unions.test.ts`. It failed before the fix.
