# A filtered list keeps showing an edit whose transaction was aborted

Reports: 51. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** A program changed a row of `filter.entries` in place, and its save was aborted. The filter went on giving the changed row to every reader.

**Cause.** The filter kept its decoded rows, and gave all readers the same objects.

**Fix.** The filter's map decodes a value each time that one is taken, and cannot be changed itself. Freezing the rows was rejected, as it cannot cover sets, maps and bytes, and the manual advises changing the value that was read.

**Cost.** Each pass over the list decodes its rows.

**Test.** "No reader can change a filtered list for the others" in `pending-view.test.ts`.
