# A Java program removed a record of a type that it lacks without a word

Reports: 61. Harm: lost data. State: fixed.

**Found by** writing the first of [the two rules](../decisions/client/two-rules-for-unknown-fields.md).

**How it showed.** A program whose sealed interface had no `Unknown` deleted or replaced a newer kind of job. One whose map held strings did the same to a record.

**Cause.** Only records that the program had a mapping for were searched for unknown fields.

**Fix.** All fields of such a record count as unknown. A map of plain values at first looked only at [what its copy had](a-plain-value-replaces-an-unseen-record.md).

**Cost.** A look-up in the local copy for each put or delete of a plain value.

**Test.** `TypesTest.aChoiceThatAVersionLacksIsRemovedOnlyByDiscard` and `WrongTypesTest.anUnrelatedRecordIsNeitherReadNorMergedButMayOverwrite`.
