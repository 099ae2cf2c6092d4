# Ordinary tables that 0.4.0 imported are refused without options

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** Four tables were refused: tonnes with three decimals, the header `Line,20,40,45`, text with an empty row after its second entry, and the prices `12.50` and `9.5`.

**Cause.** The fixes for [misread numbers](an-import-misreads-numbers-in-csv.md) and [misread headers](an-import-takes-a-header-for-a-row.md) refuse whatever can be read in two ways.

**Fix.** Uneven prices become decimals. The tonnes stay text, as a German spreadsheet writes 24512 in the same way, and the command names the option that makes them numbers. An attempt to take a row after an early empty row for an entry, if its codes had the form of its neighbour's, [stored a header as an entry](a-header-with-a-digit-is-again-taken-for-a-row.md) and was undone.

A header is also known by any name that the command looks for: `share`, `key`, or a column in `--share`, `--collection` or `--type`. An import with no option at all needs the column `share`, so both kinds of table now import in that way. Only in the first column does `share` prove nothing, as the title `Share,yard/A` has it there.

An attempt to read `24,512` with a decimal comma, if another column had `12,19`, [stored a wrong weight](a-comma-in-one-column-shrinks-the-numbers-of-another.md) and was undone too.

**Cost.** Such tonnes, which 0.4.0 read as numbers, need `--decimal-mark` to become numbers.

A header is also known by the fields that its map already has. The command reads the table on trial with the likeliest header, and goes on if the map holds more than half of those names.

**Why the rest is rightly refused.** What is left is a first import of a table of which the command is told only the share. `Line,20,40,45` above `North,120,310,8` differs from a table without a header, which begins with `East,20,40,45`, only in the meaning of one word. A reader that takes the first [drops an entry of the second](an-import-takes-a-header-for-a-row.md), and names its fields wrongly. So one of them must be refused, and a refusal stores nothing. The same holds for a table of nothing but words and codes with an early empty row, which is the same as one with a block of titles. Values further down prove nothing either, as a true header is just such a row of words above values.

**Test.** Two tests in `CsvTest` have the prices and the tonnes, and `aHeaderThatHasANameWhichTheCommandLooksForLeavesNoDoubt` failed before its fix. `ImportExportTest.theFieldsOfAMapProveAHeaderThatNothingElseDoes` has the other two tables.

**Review** of the argument, by a reader who did not write it. It holds: one file can be either table, so a reader that takes it stores one of them wrongly. Only a rule that the first row is always the header escapes it, and that rule was the earlier bug.

**Second review,** of the argument as it now stands and of `CsvTable.refuseDoubtfulHeader`, by a reader who wrote neither. It holds, on a premise that it should name: that a table without a header, or with a title as wide as itself, must never be stored wrongly. The manual of 0.4.0 allowed neither, while the refused tables kept to it. So these could be imported again, but only by misreading those, and the refusal is a choice between two promises. It is the right one, as it stores nothing and names `--header`, which settles both cases.
