# One failed open takes all shares from a process that can reach none

Reports: C10. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** A console kept its one share in an outage, until it tried to open another of the same group.

**Cause.** The last shares are set aside for any pending open, and the next frame published a view without them.

**Fix.** A view that would lose all its shares is held back, until one has joined or come back. Calls are not sent meanwhile.

**Cost.** None.

**Test.** `SharesAsideTest.theLastSharesStayInTheViewUntilAnOpenHasBroughtAnother`, which failed before the fix. The first reproduction no longer shows it.
