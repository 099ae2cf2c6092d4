# One late commit makes a restore accept a moment that the backup has not reached

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A folder was copied while the backup caught up after a group's outage. It restored a moment of the outage with data from the outage's start.

**Cause.** Any commit with a later stamp counted as proof that the moment had been reached. A commit that waits out an outage has an early cluster time and a late stamp. One leader's fast clock did the same.

**Fix.** Only the date at which the backup had caught up with all groups is such proof.

**Cost.** The moments that a backup has logged since it last caught up can be named only by cluster time, or as the last moment.

**Test.** `ExactMomentsTest.aLateStampDoesNotShowThatEarlierOnesHaveAllCome`.
