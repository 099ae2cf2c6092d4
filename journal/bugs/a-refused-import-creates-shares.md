# A refused import or restore has already created the missing shares

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** An import was refused for a conflict, but a deleted share of its file was back, and empty.

**Cause.** Shares were created first, as references need their generations.

**Fix.** Conflicts are looked for in the shares that exist. Meanwhile a reference to a missing share equals none in the cluster. The load also stops if a name has since passed to another share.

**Cost.** One more question for each share.

**Test.** `BulkCopiesTest.aRefusedCopyCreatesNoShare`, which failed before the fix.
