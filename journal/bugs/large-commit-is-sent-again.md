# A large commit is sent again while it is still going up

Reports: K18. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A commit of 500 KB needs 16 s on a link of 256 kbit/s. It was sent three times, and its call ended after 60 s as committed but not in view.

**Cause.** The client allowed a megabyte a second, and saw no congestion while buffers took the bytes.

**Fix.** A copy is repeated only once a probe that was sent after it has been answered. The TypeScript client repeats no copy by the clock.

**Cost.** None.

**Test.** `SlowLinkLimitsTest.aLargeCommitGoesUpOnce`, which is the first reproduction, and failed before the fix.

**Review.** A tester sent commits from real Java and Node processes to a real server, through a proxy that let 256 kbit/s up: one of 500 KB, one of 1 MB, and three of 300 KB at once. Each went up once, took the time that the link needs, and was applied once. One whose connection was reset half way was sent once more, and applied once. A commit on a key that had just been hot went up once too, but by the main session, so a large copy on a shortcut was not tried. Nor was TLS. Nothing was found.
