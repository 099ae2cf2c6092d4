# A comma in one column shrinks the numbers of another

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A table with tabs had the bays `1,2` and the weight `24,500`. The import stored 24.5 kg. No release did so.

**Cause.** To spare [ordinary tables an option](ordinary-tables-now-need-options.md), a comma in one column counted as the decimal mark of the others. That was a guess, as the cell may be a list.

**Fix.** The rule is undone, so the table is refused.

**Cost.** `24,512` beside `12,19` needs `--decimal-mark` again.

**Test.** Two rows of `CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt`, which failed before the fix.
