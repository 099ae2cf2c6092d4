# An old program's put erases a confirmed nested field

Reports: K3. Harm: lost data. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A new program stored `cargo.hazard`. An old one then put an edit of the weight, from a snapshot that lacked that commit, and the hazard was gone.

**Cause.** The put read its key only if the snapshot showed something to keep.

**Fix.** It reads whenever a field of the new value could keep a part of any stored one (`Codec.mayKeep`).

**Cost.** Such puts are no longer blind, and so can conflict and run again. Flat records stay blind. For each enum field, a blind put calls the record's constructor once more, to learn its default.

**Test.** `UnknownFieldsRaceTest`, the first reproduction, and `VersionsTest.aPutThatCouldKeepANestedPartReadsThoughItsSnapshotShowsNone`. Both failed before the fix.

**Review.** A second person found that a blind put tries the record's constructor with an unknown constant, so one that asserts its enum failed every put. That is mended, and `VersionsTest.aConstructorThatAssertsItsEnumDoesNotFailAPut` failed before. Reading each codec showed no other way to the loss.
