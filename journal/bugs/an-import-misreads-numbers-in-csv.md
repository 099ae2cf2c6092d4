# A CSV import stores 24.500 kg as 24.5, and addresses, days and times as numbers

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `24.500` beside `"12,19"` became 24.5. `192.168.100.201`, `08.30`, `-007` and `+49 171 234 567` became numbers, long decimals were rounded, and the year 87 became 2087.

**Cause.** A file with commas was taken to have decimal points. Only whole numbers were examined for digits that a number would lose.

**Fix.** A point is assumed only if another column shows it, and two marks in one table are refused. Digits that a number would change make their column text. `1.10` beside `1.9` stays text, and a year of two digits needs its earliest year.

**Cost.** Some tables need `--decimal-mark` or `--type` that did not.

**What is left.** Versions that all have two decimals still pass for numbers, so `1.10` is stored and printed as 1.1. Nothing tells them from prices such as `12.50`. Text or decimals would keep the zero, but would change the type of most columns of prices, and a refusal would stop most such tables.

**Test.** `CsvTest`, whose cases for these cells and whose seeded tables failed before the fix. `versionsThatAllHaveTwoDecimalsKeepTheirLastZero` is expected to fail.

**For users.** A CSV column of versions that all have two decimals is read as numbers, so `1.10` becomes 1.1 unless `--type` makes it text.
