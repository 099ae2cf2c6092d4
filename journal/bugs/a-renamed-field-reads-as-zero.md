# A field that was renamed or misspelt was read as zero

Reports: 61. Harm: wrong answer. State: fixed.

**Found by** a review of what the manual called limits.

**How it showed.** `weightKg` became `grossKg` without `@StoredAs`, and every container weighed nothing. So did one whose writer had misspelt the name.

**Cause.** A missing primitive is read as zero, so that fields can be added.

**Fix.** A read throws if a primitive or a collection is missing and the record has an unknown field. So does an update that computes with that field or guards it. `@Added` says that a field may be missing. [The journal](../decisions/kernel/changed-records.md) has the options.

**Cost.** A record that has both gained and lost a field needs `@Added` or `@DroppedFields`.

**Test.** `ChangedRecordsTest.aFieldThatWasRenamedOrMisspeltIsNotReadAsZero`.
