# An export marks a reference as deleted that was live at its moment

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** While an export printed into a slow pipe, an application changed a reference and deleted the former target. The file had the old reference, marked as deleted.

**Cause.** For a share outside the pattern, the export asked only when it printed the first reference to it.

**Fix.** It asks before it prints. A share that is then missing existed at the moment if the history has a later record of it. That alone would miss a share that was never written. So without a record, the copy rolls on to a moment after the answer.

**Cost.** An export of only some shares reads its scratch file once more, and twice more if it has a dead reference to another. It fails if referenced shares that were never written go at each of 20 moments.

**Test.** `BulkCopiesTest.anExportShowsAReferenceAsItWasAtItsMoment`, which failed before the fix. `ImporterTest.anExportHasNoDeadReferenceToAShareThatGoesJustAfterItsMoment` covers the time before the question.
