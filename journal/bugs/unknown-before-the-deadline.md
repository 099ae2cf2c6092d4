# A call ends as unknown with most of its deadline left

Reports: K12. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A commit's answer was lost, and its share was deleted. The call ended as unknown after 1.5 s of 10.

**Cause.** No gateway takes another copy of such an attempt, and the call gave up.

**Fix.** It resolves its id, and ends as committed or with `ShareDeletedException`.

**Cost.** None.

**Test.** `DeletedShareAnswersTest.aCommitWhoseVerdictWasLostBeforeTheDeletionIsReportedOnceTheProcessIsBack`, the first reproduction, and one in `OutcomesTest`. Both failed before the fix. A story in `DeletedShareTest` pinned the bug, and now demands the commit. The audit's excuse `lostItsShare` is gone.

**Review.** A second person found that the fix caused [a wrong answer](a-call-takes-its-rivals-commit.md), which is mended. The older test that was changed is as strict.
