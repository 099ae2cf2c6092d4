# A title that has the key's name is taken for the header

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reading of the code.

**How it showed.** A table had the title `Vessel,All`, an empty row, and the header `Vessel,Berth`. With `--key Vessel`, the berths were stored in a field named `All`, and the header became an entry.

**Cause.** A row with the key's name was never doubted.

**Fix.** It is refused if one of the next 29 rows follows an empty row and has that name too.

**Cost.** Such a table needs `--header`.

**Test.** `CsvTest.aTitleThatHasThatNameTooIsNotTakenForTheHeader`, which failed before the fix.
