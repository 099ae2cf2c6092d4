# A healthy cluster did not settle

Reports: K31. Harm: broken promise. State: fixed.

**Found by** seed 12,301,602 of `8f176e037`, which was one of 4,801.

**How it showed.** After cuts between servers while shares were moving, a cluster that served and had no problem did not report itself as settled for over a minute.

**Cause.** A colocated share's move had been called off, and the share then rested for a minute. Our first guess was wrong. It had been that the status awaited a move of replicas, since four stores had 3, 2, 3 and 1.

**Fix.** The rest begins at two seconds, and doubles up to that minute.

**Cost.** A move that finds no room is tried five times in its first minute, and not once.

**Test.** `CalledOffGatheringTest.theClusterSettlesSoonAfterOne`.
