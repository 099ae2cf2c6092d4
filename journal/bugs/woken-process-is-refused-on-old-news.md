# A process that wakes is refused on old news

Reports: K21. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A process was paused while a share was unavailable. It woke long after the outage, and its call was refused.

**Cause.** A run that met an unavailable share was refused without a look at the pause.

**Fix.** Just after a pause the call waits for the share, and runs again.

**Cost.** If the share is still lost, that refusal comes up to 1.5 s later.

**Test.** `WakingAfterAnOutageTest`, the first reproduction, which failed before the fix. The audit's excuse `sleptThrough` is gone, and its doctored record must now be judged broken.
