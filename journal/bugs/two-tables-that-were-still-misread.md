# A table of codes loses its first row, and MySQL's CSV keeps doubled backslashes

Reports: none. Harm: lost data. State: fixed.

**Found by** the author of the import's plans, who took both for limits.

**How it showed.** `A-9,Ulm` above `B-12,Bonn` was imported as one entry, with the fields `A-9` and `Ulm`. MySQL's CSV with a header and no null stored `C:\\new` for `C:\new`.

**Cause.** Only a number in the first row, or a dump's `\N`, raised a doubt.

**Fix.** A table of text is refused if one of its first rows repeats a name of the header in that column, or has a code of the same form. A table is also refused if it has a doubled backslash, and no single one before a letter. Each error names the options. Where [no sign exists](../decisions/cli/import-plans.md#what-the-file-alone-cannot-tell), the plan quotes the row that it assumes to be the header.

**Cost.** A column of text named `Q1` that holds `G4` needs `--header 1`, unless the header has a name that an option gives. A table whose every backslash is doubled, as JSON in a cell may have it, needs `--escapes none`.

**Test.** Three rows of `CsvTest.aDoubtIsNamedWithTheOptionThatSettlesIt`, and `aHeaderThatOnlyItsPlaceSuggestsIsNamed`.
