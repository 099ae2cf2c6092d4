# A converter's record could not drop a field

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of a customer's service.

**How it showed.** A put was refused with the advice to use `@DroppedFields`, which the record had.

**Cause.** The annotation was looked for on the converted class.

**Fix.** It is taken from the record that the class is stored as.

**Cost.** None.

**Test.** `OwnClassesTest.aConvertersRecordCanDropAField`.
