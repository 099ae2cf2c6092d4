# A CSV import stores 24.500 kg as 24.5, and addresses, days and times as numbers

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `24.500` beside `"12,19"` became 24.5. `192.168.100.201`, `08.30`, `-007` and `+49 171 234 567` became numbers, long decimals were rounded, and the year 87 became 2087.

**Cause.** A file with commas was taken to have decimal points. Only whole numbers were examined for digits that a number would lose.

**Fix.** A point is assumed only if another column shows it, and two marks in one table are refused. Digits that a number would change make their column text. A column with a cell such as `1.10` may hold versions or prices, and holds decimals, which are right for both. A year of two digits needs its earliest year.

**Cost.** Some tables need `--decimal-mark` or `--type` that did not. Most columns of prices are now decimals. A `double` reads those, but an update on the leader needs a `BigDecimal`, and TypeScript without a shape gets a `Decimal`.

**What we tried first.** `1.10` stayed text only beside `1.9`. Versions that all had two decimals still lost their zero, and uneven prices were no numbers.

**Test.** `CsvTest`, whose cases for these cells and whose seeded tables failed before the fix. The seeded tables must keep every digit.
