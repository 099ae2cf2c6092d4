# A call ends as unknown with most of its deadline left, in TypeScript

Reports: K12. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A call whose verdict was lost, and whose share was then deleted, ended as unknown at once.

**Cause.** No gateway takes another copy of such an attempt, and the call gave up.

**Fix.** It resolves its id, and ends as committed or with `ShareDeletedError`.

**Cost.** None.

**Test.** `deleted-share.test.ts`, "such an attempt is resolved while its deadline lasts", which failed before the fix. The test before it expected the early unknown. It now lets the deadline pass with no answer, and expects the same outcome. The report had no reproduction for TypeScript.

**Review.** A second person found that the fix caused [a wrong answer](a-call-takes-its-rivals-commit.md), which is mended. The older test that was changed is as strict.
