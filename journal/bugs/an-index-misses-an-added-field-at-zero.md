# An index misses an added field that is zero, false or empty

Reports: none. Harm: wrong answer. State: open.

**For users.** A server's index leaves out an `@Added` field that is zero, false or empty, so a lookup of that value misses it, and a unique index allows it twice. Declare an indexed field that is added as a boxed type, whose zero is stored.

**Found by** a review of what 0.6.0 called fixed.

**How it showed.** Two entries with the added tier 0 passed a unique index, and a lookup of 0 found neither.

**Cause.** Such a field is not stored, and an index knows no types, so it cannot tell that from a null.

**What was tried.** An added field can no longer have another default, so only these values are missed. [The decision](../decisions/kernel/changed-records.md) has the options for the rest.

**Test.** `SoughtValuesTest.anAddedFieldIsFoundAtZero`, which is expected to fail.
