# An import splits a table at its commas, though it says `sep=;` or is a `.tsv`

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The row `A-1;12,19` under `slot;length, m` got the key `A-1;12`.

**Cause.** Of two separators that fitted, the first was taken. The line `sep=` was only skipped, and the file's ending was not asked.

**Fix.** `sep=` and `.tsv` decide. Otherwise a table that two separators fit is refused.

**Cost.** Such a table needs `--separator`.

**Test.** `CsvTest.aTableThatLeavesNoDoubtNeedsNoOption` and `aDoubtIsNamedWithTheOptionThatSettlesIt`, which failed before the fix.
