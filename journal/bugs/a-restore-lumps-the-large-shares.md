# A restore puts all large shares into one group

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Six stores held twelve large shares and 1,000 small ones, and were each 36% full. Their backup did not fit into six such stores: all twelve came into one group, and the restore ended with `CLUSTER_FULL`.

**Cause.** The restore created the shares in the order of their names. The cluster keeps neighbours together, and evens out only the number of shares in each group.

**Fix.** It first creates the shares of 4 KB and more, in classes that differ by a factor of two, the largest first. Each class is then spread about evenly.

**Cost.** Those shares are opened twice, and a restore that is run again downloads the filled ones twice. Neighbours of very different sizes are less often in one group.

**Test.** `BackupTest.aRestoreSpreadsTheLargeSharesOverTheGroups`, which failed before.
