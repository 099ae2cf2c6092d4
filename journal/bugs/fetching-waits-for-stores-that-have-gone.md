# The fetching of history waits for stores that have gone

Reports: the simulation. Harm: broken promise. State: fixed.

**Found by** seed 71000160.

**How it showed.** A minute after four stores had been removed, another had still not fetched its holes, and the cluster had not settled.

**Cause.** Its round of questions had begun before the removal. It asked each removed store in turn, and waited twice as long for each, as it does for a narrow link.

**Fix.** It drops the questions to stores that are out of reach.

**Test.** `KeptHistoryTest.aStoreDoesNotWaitForTheAnswersOfStoresThatHaveGone`.
