# A large commit is sent again while it is still going up

Reports: K18. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A commit of 500 KB needs 16 s on a link of 256 kbit/s. It was sent three times, and its call ended after 60 s as committed but not in view.

**Cause.** The client allowed a megabyte a second, and saw no congestion while buffers took the bytes.

**Fix.** A copy is repeated only once a probe that was sent after it has been answered. The TypeScript client repeats no copy by the clock.

**Cost.** None.

**Test.** `SlowLinkLimitsTest.aLargeCommitGoesUpOnce`, which is the first reproduction, and failed before the fix.
