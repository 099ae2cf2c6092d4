# A restored moment lacks its unique index or an empty share

Reports: K18. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** An index and a share were created while the backup was away. A later moment of that absence was restored without either, and took a duplicate. Beside a running backup the same could happen within a fifth of a second.

**Cause.** The history has no record of either, so they came and went when the backup saw them.

**Fix.** The directory keeps [a chronicle](../decisions/cluster/chronicle.md) of when they come and go, and the backup logs it. Where a folder has none, or a hole in it, a moment across which they have changed is refused. `--inexact` then restores its commits all the same.

**Cost.** Two new records in the directory's log, one new message, and backup format 4. A continuous backup adds five entries a second to that log.

**Test.** `ContinuousBackupTest.aMomentOfAnAbsenceHasJustItsIndexesAndEmptySharesAndEveryRestoreKeepsRevocations`, and the seeded `ExactMomentsTest`.
