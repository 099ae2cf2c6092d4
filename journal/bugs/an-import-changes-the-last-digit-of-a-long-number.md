# An import changes the last digit of a long number

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of backups, imports and exports.

**How it showed.** `99999999999999.99` was stored as `99999999999999.98`, from CSV and from JSON, and a `json` column lost digits too.

**Cause.** A float was accepted if it was less than one unit of the last digit away. Columns with a given type were never tested.

**Fix.** A number becomes a float only if that prints as the same number. Otherwise it is a decimal, or makes an untyped column text. Two guesses about JSON records went too: a comma in a number's text is refused, and so is an export that is given `--share` without `--key`.

**Cost.** A number of more than 15 digits is printed once.

**Test.** `CsvTest.aTypeChangesNoDigit`, `DialectsTest`, and `ImportExportTest.recordsThatCanBeReadInTwoWaysAreRefused`.
