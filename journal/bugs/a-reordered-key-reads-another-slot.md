# A key whose components were reordered read another entry

Reports: 61. Harm: wrong answer. State: fixed.

**Found by** a review of what the manual called limits.

**How it showed.** `Slot(block, row, tier)` became `Slot(block, tier, row)`. The program then showed and changed the container of row 2, tier 1 when asked for row 1, tier 2.

**Cause.** A key is stored as a tuple without names, and only the types of its parts were compared.

**Fix.** The first write of an entry leaves the names in the share's map `$keys`, and every use compares them. A collection of an earlier release gets its note at its next put. [The journal](../decisions/kernel/changed-records.md) has the options.

**Cost.** One look-up for each new version of an open share, and one fetch for each handle of a collection in a share that is not open. Only keys with two parts of one type pay it.

**Test.** `ChangedRecordsTest.aKeyWhoseComponentsWereReorderedNamesNoOtherEntry` and the two after it.
