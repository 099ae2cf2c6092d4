# An import drops the rows between two quotation marks of a TSV

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester who tried the public reports of other products.

**How it showed.** Of five rows with two ditto marks, three arrived, and the import reported no bad line.

**Cause.** Every table was read with the quoting of RFC 4180.

**Fix.** A quoted cell whose lines each look like a whole row is refused, with any separator. In a dump, quotation marks are text. [The plan](../decisions/cli/import-plans.md) says which it is, and `--quotes` corrects that.

**Test.** The rows with `--quotes` in `CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt`.
