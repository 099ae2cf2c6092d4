# A put erases a confirmed nested field, in TypeScript

Reports: K3. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A newer program stored `cargo.hazard`. An older one, whose snapshot lacked that commit, put an edit of `cargo.kg`, and the hazard was gone.

**Cause.** `putObject` read the key only if the snapshot showed something nested to keep.

**Fix.** It reads the key whenever the new value has a nested record that was built, whatever the snapshot shows. Flat records stay blind.

**Cost.** Such puts can now conflict, and run again.

**Test.** `edits.test.ts`, "a put keeps a nested field that is stored after its snapshot", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person read the change beside Java's, and found no fault.

**Since then** nothing is merged, and such a write is refused. See [unknown fields in TypeScript](../decisions/typescript/unknown-fields-in-typescript.md).
