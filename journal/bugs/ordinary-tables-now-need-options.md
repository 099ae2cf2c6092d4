# Ordinary tables that 0.4.0 imported are refused without options

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** the tester of the fixes to the operator's tools.

**For users.** A CSV table with numbers such as `24.512`, numbers in its header, or an early empty row may need the option that the refusal names.

**How it showed.** Four tables were refused: tonnes with three decimals, the header `Line,20,40,45`, text with an empty row after its second entry, and the prices `12.50` and `9.5`.

**Cause.** The fixes for [misread numbers](an-import-misreads-numbers-in-csv.md) and [misread headers](an-import-takes-a-header-for-a-row.md) refuse whatever can be read in two ways.

**Fix.** A column that may hold prices or versions stays text, which changes no digit.

**Cost.** Such prices, which 0.4.0 read as numbers, need `--type` to become numbers.

**What is left.** The other three are still refused, and nothing is stored. The tonnes could stay text too. The other two look like a table without a header, and like a block of titles.

**Test.** `CsvTest.whatMayBePricesOrVersionsStaysTextUntilItsTypeIsGiven` failed before the fix. `CsvTest.ordinaryTablesNeedNoOption` is expected to fail.
