# A table of text without a header loses its first row

Reports: none. Harm: lost data. State: fixed.

**Found by** a review of the known issues.

**How it showed.** `Ada,Ulm`, `Bea,Bonn` and `Cid,Kiel` gave two entries, with the fields `Ada` and `Ulm`. Only a comment in the plan warned. A first row such as `Ada,2019` went in the same way, and so did a row of a single column that equalled the column's name.

**Cause.** The first row was the header unless a sign spoke against that.

**Fix.** It is the header only if something proves that: a word above a column of numbers, dates or booleans, a name that the command looks for, or the fields that the map has.

**Cost.** A first import of a table of nothing but text needs `--header 1` or `--key`. A table with no named column is read once more.

**Test.** Rows of `CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt`, and `DialectsTest`.
