# An import drops a cell of white space

Reports: none. Harm: lost data. State: fixed.

**Found by** a check of the import against RFC 4180.

**How it showed.** In a column of numbers, booleans or instants, a cell of only white space became an absent field, even in quotation marks.

**Cause.** The search for a column's type passed over such cells.

**Fix.** They count as text, so the table is refused with the line, like one with `n/a` among its numbers. With a `--type` other than text they are absent.

**Cost.** A table with such a cell needs that option.

**Test.** A row of `CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt`.
