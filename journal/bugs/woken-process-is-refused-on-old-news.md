# A process that wakes is refused on old news

Reports: K21. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A process was paused while a share was unavailable. It woke long after the outage, and its call was refused.

**Cause.** A run that met an unavailable share was refused without a look at the pause.

**Fix.** Just after a pause the call waits for the share, and runs again.

**Cost.** If the share is still lost, that refusal comes up to 1.5 s later.

**Test.** `WakingAfterAnOutageTest`, the first reproduction, which failed before the fix. The audit's excuse `sleptThrough` is gone, and its doctored record must now be judged broken.

**Review.** A tester paused a real Java process for 2.5 to 14 s while one of its shares was unavailable, and brought the killed or frozen server back meanwhile. In each of seven such pauses, a read, an add and a rewrite that were waiting at the wake all committed. When the group stayed down, they were refused after 1.5 s, and a call on another share committed at once. The share was tiny, so a return that takes longer than 1.5 s was not tried. The change to the audit was not checked. Nothing was found.
