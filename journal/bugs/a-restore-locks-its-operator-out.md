# A restore locks its own operator out

Reports: issue 78. Harm: hang. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The backup revoked the operator's subject, who had been let in again since. The restore hung for two minutes and failed, and so did each rerun.

**Cause.** The backup's revocations are given first, and ended the restore's own session.

**Fix.** The command checks its token against them before it gives any, and says to use a new token or another admin's. Leaving that revocation out would have let a revoked subject back in.

**Cost.** None that can be measured.

**Test.** `AccessChangesTest.aRestoreThatWouldLockItsOperatorOutIsRefusedAndLeftToAnother`.
