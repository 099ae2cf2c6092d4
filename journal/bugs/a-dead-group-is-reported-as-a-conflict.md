# A call that waited for a dead group was aborted as a conflict

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** A transaction on an unopened share lost one race, and its group then went down. After waiting ten seconds for a fetch, it was aborted as `CONFLICT`. Nothing was written.

**Cause.** Both clients blamed a fetch only if the call had never lost.

**Fix.** They also blame it if it has been unanswered at the deadline for a quarter of a second beyond two round trips. No rival's turn holds a fetch up.

**Cost.** None.

**Test.** `LosingOnARemoteShareTest.itIsRefusedAsUnavailableIfItThenWaitsForADeadGroup` and its like in `remote.test.ts`, which failed before the fix.
