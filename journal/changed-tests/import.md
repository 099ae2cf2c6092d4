# Changed tests of imports

`CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt` demanded that `1.10` beside `1.9` is refused. That [stopped ordinary prices](../bugs/ordinary-tables-now-need-options.md). The row is replaced by `whatMayBePricesOrVersionsStaysTextUntilItsTypeIsGiven`, which demands the exact text without an option, and numbers with one.
