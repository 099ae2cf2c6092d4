# Tests of the operator's tools that were changed

| Test | Change | Reason |
|---|---|---|
| `CsvTest`, the cases with `12.50` and `1.10` | They expect decimals, and not a float or text | A decimal keeps the digits and is a number |
| `CsvTest`, the case `key,kg~a,24.500` | It expects text and a line that names the option, and not a refusal | An ordinary table must import with no options |
| `CsvTest`, the seeded tables | A doubt may be named by that line too. The scale is now checked as well as the value | The same |
| `BulkCopiesTest`, the two former expected failures, and `ContinuousBackupTest.aReferenceOutOfTheRestoredShares...` | They give `--references`, and one first demands the refusal without it. What they demand of the references is the same | No rule can tell a successor from an unrelated cluster |
| `BulkCopiesTest.aRestoreWritesNoHalfOfALease` and `noImportOrRestoreGivesALeaseBack` | They demand both halves under another token, and no longer neither. The next holder first deletes the entry | They demanded the loss of a confirmed entry |
| `LargeSharesTest.sharesThatFilledThirtyStoresExactly...`, a former expected failure | It demands that the plan fits the room that a restore has, and no longer the one perfect plan | The fix is that room, which `FullRestoreTest` checks |
| `CsvTest.anEarlyEmptyRowAmongLikeEntriesNeedsNoOption`, now `...LosesNone` | Its tables must be refused, and give the same entries with `--header 1`. The demand for no option is now an expected failure | The guess that met it stored the header `crane,shift1,shift2` as an entry |
| `ShareLoaderTest.aSecondLoadFinishesAQueue...` | It is an expected failure, with the same demands under the same three rules | The guess that met it [merged unrelated queues](../bugs/an-import-merges-two-queues-that-begin-alike.md) |
