# A restore puts the shares of every unique index into group 1

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Three ports with a unique index each did not fit into a cluster like their own. Two servers stayed empty.

**Cause.** The restore ordered the indexes before any share, and an index without shares settles in group 1.

**Fix.** It first creates one share of each index, and places that with the weight of all the shares that must follow it. Indexes whose patterns overlap stay together. They go to group 1 only if one of them has no share.

**Test.** `BackupTest.aRestoreSpreadsUniqueIndexesOverTheGroupsAndKeepsOverlappingOnesTogether`.
