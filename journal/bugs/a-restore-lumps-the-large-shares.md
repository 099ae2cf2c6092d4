# A restore puts all large shares into one group

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Six stores held twelve large shares and 1,000 small ones, and were each 36% full. Their backup did not fit into six such stores: all twelve came into one group, and the restore ended with `CLUSTER_FULL`.

**Cause.** The restore created the shares in the order of their names. The cluster keeps neighbours together, and evens out only the number of shares in each group.

**Fix.** It first creates the shares of 4 KB and more, in classes that differ by a factor of two, the largest first. Each class is then spread about evenly.

**Cost.** Those shares are opened twice, and a restore that is run again downloads the filled ones twice. Neighbours of very different sizes are less often in one group.

**Test.** `BackupTest.aRestoreSpreadsTheLargeSharesOverTheGroups`, which failed before.

**Review.** A tester reran the first case on real servers, and it restored to 36% everywhere. A restore of 1,164 shares of four sizes was killed four times before it had filled any, and then run twice at once while a server was killed. A new backup equalled the old one. **A part of the bug was left:** a few large shares of unequal size. Shares of 43, 21.5 and 21.5 MB, which filled six stores to 37% each, came into groups that have two stores in common, and the restore ended with `CLUSTER_FULL`, twice of twice. A `move` then waits, as a heap is full.

**Second fix.** Before it fills anything, the restore now plans the shares that have 1 MB and a hundredth of the backup. The largest goes first, each to the group whose fullest server then has the most room (`LargeShares`). It moves them there while they are empty, and only if that relieves the fullest server. A run that finds data in the cluster moves nothing. `CLUSTER_FULL` now comes with the advice to make room. The test is `BackupTest.aRestorePlacesTheLargestSharesByTheBytesOfEachServerEvenIfItIsInterrupted`.

The tester's case now restores to 37% everywhere. This costs at most a hundred moves of empty shares. It evens out servers and not groups, so the large shares may come into few groups (four of twelve in one run), until the balancer moves them for their load. The plan is greedy, and a backup does not record the old places, so a cluster that was packed with care and nearly full may still need more memory for its restore.
