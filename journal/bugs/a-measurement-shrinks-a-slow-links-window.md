# Measuring a slow link's round trip shrank its window

Reports: none. Harm: broken promise. State: fixed.

**Found by** CI, when other changes shifted the simulation's timing by a few milliseconds.

**How it showed.** In `SlowLinkTest`, a view stood still for 2,640 ms where 2,600 are allowed. A frame takes 2,170 ms there, and one with a measurement in it usually 2,470 to 2,510.

**Cause.** After the link has drained, two packets go into it at once, so the second queues. A probe's receipt that lacked it was taken for proof of a queue, and the window was set by the rate since it had left. That time included a round trip with an empty link.
The window fell from 14 KB to 8, and the last 27 bytes of a frame waited for 180 ms.

**Fix.** A packet that was sent before a measurement ended does not shrink the window.

**A wrong turn.** We first sent more into the emptied link, to keep it busy. That made the longer queue more likely, and gave 2,640 ms again.

**Test.** `SlowLinkTest.aProcessThatCannotKeepUpAdvancesAsOftenAsTheNetChangeFits`. At commit 38c9b071f it got 2,640 ms, and 2,490 with this fix alone. Over six other timings the longest fell from 2,560 ms to 2,520.
