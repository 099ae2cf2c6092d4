# A healthy cluster does not settle

Reports: none. Harm: broken promise. State: open, without a test.

**Found by** seed 12,301,602 of `8f176e037`, which fails again when it is replayed.

**For users.** After cuts between servers while replicas and shares were moving, a cluster that serves and has no problem can fail to report itself as settled for over a minute.

**What is known.** Every group had its preferred leader and no lag, and nothing was moving. The four stores had 3, 2, 3 and 1 replicas, so the status may have awaited a move that the placer did not make. That is a guess, as the seed came too late to be traced. It was one of 4,801.
