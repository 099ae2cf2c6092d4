# One failed open takes all shares from a process that can reach none

Reports: C10. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** A console kept its one share in an outage, until it tried to open another of the same group.

**Cause.** The last shares are set aside for any pending open, and the next frame published a view without them.

**Fix.** A view that would lose all its shares is held back, until one has joined or come back. Calls are not sent meanwhile.

**Cost.** None.

**Test.** `SharesAsideTest.theLastSharesStayInTheViewUntilAnOpenHasBroughtAnother`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A tester killed the server of the only share that some real Java processes held, and had each fail to open something. The share stayed in the view after opens of a lost share, of a lost and a healthy one that were both new, and of one that does not exist. Calls on it were refused at once, and it came back with its group. But the fix was not whole. After `open` of a healthy share together with the lost one that is already open, or with one whose earlier request is still out, the call failed and the view was empty. The healthy share is then asked for alone, joins, and is dropped again. That has [since been mended](an-open-of-several-takes-all-shares.md).
