# A restore puts all large shares into one group

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Six stores held twelve large shares and 1,000 small ones, and were each 36% full. Their backup did not fit into six such stores: all twelve came into one group, and the restore ended with `CLUSTER_FULL`.

**Cause.** The restore created the shares in the order of their names. The cluster keeps neighbours together, and evens out only the number of shares in each group.

**Fix.** It first creates the shares of 4 KB and more, in classes that differ by a factor of two, the largest first. Each class is then spread about evenly.

**Cost.** Those shares are opened twice, and a restore that is run again downloads the filled ones twice. Neighbours of very different sizes are less often in one group.

**Test.** `BackupTest.aRestoreSpreadsTheLargeSharesOverTheGroups`, which failed before.

**Review.** A tester reran the first case on real servers, and it restored to 36% everywhere. A restore of 1,164 shares of four sizes was killed four times before it had filled any, and then run twice at once while a server was killed. A new backup equalled the old one. **A part of the bug is left:** a few large shares of unequal size. Shares of 43, 21.5 and 21.5 MB, which filled six stores to 37% each, came into groups that have two stores in common, and the restore ended with `CLUSTER_FULL`, twice of twice. A `move` then waits, as a heap is full.
