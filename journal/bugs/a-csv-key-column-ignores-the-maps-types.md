# A table's key columns ignore the types of the map

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** With `--key row,tier`, a map that had the key `[1, 2]` also got `["1", "2"]`, with text in both fields.

**Cause.** [The comparison with a map's types](two-tables-give-one-field-two-types.md) skipped the columns of the key, as if the user had asked for text.

**Fix.** They are compared like any column without `--type`, with the fields and with the parts of the map's tuples.

**Cost.** Key columns need `--type` where the map has something other than text for them.

**Test.** `ImportExportTest.theColumnsOfAKeyMustAgreeWithTheMapToo`, which failed before the fix. `aTupleMustAgreeThoughTheRecordsLackItsParts` covers the keys alone.
