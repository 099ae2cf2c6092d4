# The feed's judge waits for the rivals

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** As strict. The judge waits longer after a seed failed, but compares the same, and no write is left out.

In seed 3400135 of commit b0e6fc006, a share held a signature that its feed lacked, after a recovery. The feed was right. A transaction of `Rivalries`, which outlasts its application, was confirmed at 5.458 s, and the judge's reader had caught up at 5.456 s. The judge's snapshot at 5.476 s had that commit. Left to run on, the reader got it in its next page, at 5.481 s.

The judge needs a quiet cluster, as [a forger had shown before](a-forger-stops-with-its-application.md). So `FeedAudit` now waits until every rival's transaction in a living process has ended, and fails if one does not. Its other demands, the workload and the faults are the same.
