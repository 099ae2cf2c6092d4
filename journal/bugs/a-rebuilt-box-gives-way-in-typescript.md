# Without a shape, TypeScript can lose the fields of a rebuilt object whose place another takes

Reports: none. Harm: lost data. State: fixed.

**Found by** its developer, and again by [trying the clients](../runs/0.4.0/trying-the-clients.md).

**How it showed.** One transaction rebuilds a container field by field in another slot. Into its old slot it puts an edited copy of a second container, or one from an earlier snapshot, and does not remove that from its own place. The first container's unknown fields are gone.

**Cause.** The old slot still has fields of those names. The same calls could be an edit of the first container and a new one that lacks an optional field. Only a shape tells which fields the program knows.

**Fix.** Every record that a run reads, replaces or deletes now counts, as in Java. A built object that is like it and lacks one of its fields is refused, unless it is shown to be an edit of another record. One that is unlike it is refused if it holds a value that has left the record's place. [The design](../decisions/typescript/unknown-fields-in-typescript.md#copies-whose-originals-stay-or-give-way) has the rule and its limits.

**Test.** "A box that is rebuilt" in `edits.test.ts`, and the moves `duplicate` and `giveWay` in `old-programs.test.ts`. Both moves lost fields before the fix.
