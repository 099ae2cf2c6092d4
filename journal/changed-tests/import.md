# Changed tests of imports

`CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt` demanded that `1.10` beside `1.9` is refused. That [stopped ordinary prices](../bugs/ordinary-tables-now-need-options.md). The row is replaced by `whatMayBePricesOrVersionsStaysTextUntilItsTypeIsGiven`, which demands the exact text without an option, and numbers with one.

`ImportExportTest.theDecimalMarkMakesNumbersOfWhatHadStayedText` demanded that `--decimal-mark` alone replaces a map's text, which [was a bug](../bugs/decimal-mark-turns-a-maps-text-into-numbers.md). It now demands that the first run names `--type`, and the same number with that option.

The row with `12,19` and `24,512` in `CsvTest.aTableThatLeavesNoDoubtNeedsNoOption` demanded [a guess](../bugs/a-comma-in-one-column-shrinks-the-numbers-of-another.md). It has moved to `aDoubtIsNamedWithTheOptionThatSettlesIt`, with the same values.
