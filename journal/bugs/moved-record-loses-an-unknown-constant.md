# Moving a record turns an unknown enum constant into its default

Reports: C5. Harm: lost data. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** An old record's constructor gave a default in place of null. Moving it turned `EXPLOSIVE` into `DRY`.

**Cause.** The stored constant was kept only if the field still had the value that it was decoded as.

**Fix.** It is also kept if the field has what the constructor makes of that value.

**Cost.** An old program cannot write its default over an unknown constant with `put`. It takes `overwrite` with a built record, or `update`.

**Test.** `VersionsTest.anUnknownConstantSurvivesAConstructorThatGivesADefault`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person read it, and found no other way inside a record. A constant that is copied alone was still lost: see [that bug](an-unknown-constant-copied-alone.md).
