# `restore --shares` drops pairs of a map whose keys are dead references

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A map had two keys that led into two deleted shares of one name. A restore into another cluster kept one pair, and an import refused the share's export.

**Cause.** Exports, and [the fix that keeps dead references dead](a-share-restore-revives-a-dead-reference.md), gave all of them the same generation.

**Fix.** A range of generations belongs to no share. A restore gives each deleted share of a name its own. An export numbers the dead references of one value that would otherwise be equal.

**Cost.** A restore into another cluster reads its temporary file once more. An export keeps dead references apart only within a value.

**Test.** `BulkCopiesTest.aRestoreKeepsDeadReferencesApart` and `anExportKeepsDeadReferencesApart`, which failed before the fix.
