# An import stores a header as an entry, and so turns booleans and instants into text

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The second header of two joined files became an entry. So did a header below a title that was as wide as the table.

**Cause.** Only the first byte-order mark was removed, and rows were compared with the header exactly. The first row of two cells was always the header.

**Fix.** A mark is removed at the start of any line, and repeated headers are compared by their names. A header that could be a title or an entry is refused, and the new `--header` settles that. Stray text among booleans or instants, another table's header, and a key with space around it are refused too. A row is now always a record, also if its only field is named `$decimal`.

**Cost.** Some tables need `--header` or `--type` that did not.

**Test.** `CsvTest.aTableThatLeavesNoDoubtNeedsNoOption` and `aDoubtIsNamedWithTheOptionThatSettlesIt`, which failed before the fix.
