# After a recovery with a loss, the feed skips a deleted share's commits

Reports: a-lossy-recovery-hides-a-deleted-shares-commits. Harm: wrong answer. State: fixed.

**Found by** the tester of operations.

**How it showed.** A share's deletion was among the lost commits. A consumer then missed that share's earlier commits, which had survived, and got half of one.

**Cause.** The latest copy of the directory had forgotten the share. So the recovery put a made-up name into the history, which matched no pattern.

**Fix.** The recovery looks for the name in the directory's log and in every folder's copy. If none has it, or if the share's creation was lost too, nobody can tell whether it matched. A reader whose pattern does not match the made-up name then gets the error of the gap at the share's first commit.

**Cost.** In that last case, the rest of what survived can be read only with a pattern such as `*`.

**Test.** `WholeHistoryTest.aShareWhoseDeletionIsAmongTheLostCommitsKeepsItsName` and `theCommitsOfAShareWhoseNameIsLostAreNotSkipped`.
