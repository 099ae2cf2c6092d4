# The steps of the upgrade fail for a cluster whose machines have changed

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A cluster had grown from three stores to eight, and from 6 groups to 16. By the steps it got 6 again, and its backup did not fit. Where a founder had been replaced, `init` was refused.

**Cause.** The steps said to run `init` as at first, with the configurations unchanged. It founds the cluster on the seeds, and takes the number of groups from theirs.

**Fix.** The steps now have the operator note the groups and replicas, and name all present stores as seeds. The commands did what their own documents say.

**Cost.** None.

**Test.** None, as only the steps were wrong. With all eight stores as seeds the tester's restore had equal data, and filled the servers evenly.

**Review.** A tester followed the new steps from the real 0.2.0, for a cluster that had grown to eight stores and 16 groups, and for one with a replaced founder. That release's `status` shows the numbers to note. Both were restored with equal data, and the eight servers were 41 to 44% full. Zones were not tried.
