# A recovery with a loss keeps only one store's history

Reports: a review. Harm: lost data. State: fixed.

**Found by** a reader of the recovery.

**How it showed.** Two of five folders survived. The one with the best log had caught up by a checkpoint, and had yet to fetch the history. The other had it, but a consumer got none of the 155 commits that had survived.

**Cause.** If a group might have lost commits, the files and logs of all other stores were given up. They could be from a fork, and Raft's terms cannot tell.

**Fix.** Eras can tell, as their ids are random. The recovery reads each sealed log's eras, without loading its objects, and keeps that store's history as far as the two logs agree. A former holder, which has no log of a retired group, is trusted if its log of group 1 agrees.

**Cost.** `build` reads such logs once or twice more. Files for which no log vouches still go to the subfolder `sealed-CLUSTER`, since a commit that the shares lack would be worse than a gap. The report now names them.

**Test.** `RecoveredHistoryTest.aRecoveryWithALossKeepsWhatTheBestLogsStoreLacks` fails without the fix. The test after it fails if every store is trusted.
