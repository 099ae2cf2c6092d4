# A merge stops a continuous backup for five seconds

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** As a merge ended, the folder stood still for 5.6 s while commits went on.

**Cause.** The gateway went on asking a group that had been retired meanwhile, until its patience ran out.

**Fix.** Any question to a leader ends as unavailable once the gateway knows the group to be retired. The client then asks again.

**Test.** `FollowingTest.aMergeHoldsNoIncrementUpForTwoSeconds`.
