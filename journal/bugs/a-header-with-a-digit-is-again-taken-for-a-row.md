# A header whose names end in digits is stored as an entry

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** A table had the title `Report,Draft,Internal`, an empty row, the header `crane,shift1,shift2`, and rows such as `north,G4,G7`. The title named the fields, and `crane` became an entry.

**Cause.** To [import more tables without options](ordinary-tables-now-need-options.md), a row after an early empty row counted as an entry if its codes had the form of its neighbour's. `shift1` and `G4` have the same form.

**Fix.** That guess is deleted, so the table is refused until `--header` names the line. A narrower one would fail too, since the title `Q1,v2`, the header `col1,col2` and the entry `A1,G4` all have one form.

**Cost.** A table with only text and codes around an empty row above its first, second or third entry again needs `--header 1` or `--key`.

**Test.** Two cases of `CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt`, which failed before the fix.
