# Changed tests: imports

| Test | Was | Is, and why it is as strict |
|---|---|---|
| Four tests of `ImportExportTest`, two of `BulkCopiesTest`, two of `ClosedSharesTest`, one of `ImportedKeyOrderTest`, and all of `ImporterTest` | They added keys to a share that exists without an option | They give `--add`, and check the same results. New tests demand the refusal without it |
| `ClosedSharesTest.aFileWithOneChangedRowPutsNoMovedBoxBack` | The refusal names `--again` | It names `--add` |
| `ClosedSharesTest.changesToAShareInUseThatNoCommitHolds…` | 130,000 rows do not fit into a commit | 260,000 do not. A commit reads one range in place of each key, and so holds twice as many |
| `ImportExportTest.theColumnsOfAKeyMustAgreeWithTheMapToo` | The export has one line | It also has the note of the key's parts |
| `ImporterTest` | It had the connection that loses transactions | That moved to `TappedImport`, which another test uses too |
| `CsvTest`: two tables of only text, and two with paths such as `C:\temp\new` | They need no option | They are refused, and with the named option give the same entries |
| `CsvTest`: three dumps with commas | They have fewer options | They also give `--quotes` or `--escapes`, and must give the same entries |
| `CsvTest.aHeaderThatOnlyItsPlaceSuggestsIsNamed` | The plan warns of an assumed header | Such a table is refused |
| `CsvTest.aHeaderWithNumbersNeedsNoOption` and `anEarlyEmptyRowAmongTextNeedsNoOption` | They were expected to fail, as they demanded a guess | `ImportExportTest.theFieldsOfAMapProveAHeaderThatNothingElseDoes` demands that both tables are refused without proof, and need no option with it |
| `ImporterTest.afterACrashAtAnyStep…` | The new share is closed after a crash at any transaction, and the repeat succeeds | It demands the same again. For a while it accepted an open share at the last transaction, and skipped the repeat if that one's answer was lost. A tester found a bug just there |
| `ImporterTest.newSharesThatLapseAfterTheCommit…` | It built its reference and deleted its share itself | It uses helpers that new tests share, and checks the same |
