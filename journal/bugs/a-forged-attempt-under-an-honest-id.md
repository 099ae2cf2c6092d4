# A client that breaks the rules for ids can spoil a commit of its own identity

Reports: K41. Harm: security. State: partly fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A client sent other work as the first attempt of an id that an honest process of the same identity had minted. That process then used the id, was told `Committed`, and nothing of its work was written.

**Cause.** An attempt was known by its id and number alone. A group that had voted on one such attempt repeated that vote for any other.

**Fix.** The gateway makes a digest of the whole attempt, with the cluster's secret, and that is now a part of the attempt's name in votes, logs and ledgers. A group that has other work under the same id and number says no, so the honest call is refused as `INVALID`, and no commit is torn. Both clients encode an attempt once, so all its copies have one digest.

An answer to `Resolve` still names only the attempt's number. A client asks for that by itself if a share was deleted while its verdict was missing, and then takes the forged commit for its own. That was not tried. Next, let it send the attempt along, so that the gateway can compare the digests.

**Cost.** One SHA-256 of each attempt in its gateway, which was not timed. An outcome takes four bytes more, about 11 in place of 7. The messages between servers, the log and checkpoints have changed. One forgery in four billion passes by chance.

**Test.** `ReusedIdTest.aForgedAttemptUnderAnIdDoesNotPassForTheCommitOfItsMinter` and `norDoesItsYesHelpTheMinterToCommitInSomeGroupsOnly`, which failed before the fix. `norDoesItPassForThatCommitWhenTheMinterHasToResolveIt` is expected to fail. `LedgerTest.takesAFewBytesForEachCommit` allows the four bytes more.

**Review.** A second person followed the digest through votes, withdrawals, rechecks and checkpoints, and found no way for two copies of one honest attempt to differ. 1,500 harsh seeds tore no commit.

**For users.** If a transaction's outcome has to be resolved, the answer may be about other work that a rule-breaking client of the same identity sent under its id, so give programs that do not trust each other different identities.
