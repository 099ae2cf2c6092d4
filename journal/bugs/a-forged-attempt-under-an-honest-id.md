# A client that breaks the rules for ids can spoil a commit of its own identity

Reports: K41. Harm: security. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A client sent other work as the first attempt of an id that an honest process of the same identity had minted. That process then used the id, was told `Committed`, and nothing of its work was written.

**Cause.** An attempt was known by its id and number alone. A group that had voted on one such attempt repeated that vote for any other.

**Fix.** The gateway makes a digest of the whole attempt, with the cluster's secret, and that is now a part of the attempt's name in votes, logs and ledgers. A group that has other work under the same id and number says no, so the honest call is refused as `INVALID`, and no commit is torn. Both clients encode an attempt once, so all its copies have one digest.

An answer to `Resolve` still named only the attempt's number. A client asks for that by itself if a share was deleted while its verdict was missing, and it took the forged commit for its own.
Both clients now send a fingerprint of the attempt, from which the gateway makes the digest, and each group answers about that very attempt. The commit of other work settles nothing until all groups have answered, as the honest attempt may have committed elsewhere.

An application's own `resolve` is still about the id, and must be, since its answer is the same for all who ask. A fingerprint would protect nothing there: any process of the identity may adopt an id within the rules, and commit other work under it. The guide now says so.

**Cost.** One SHA-256 of each attempt in its gateway, which was not timed, and a second one of 48 bytes. `Resolve` has a new form. An outcome takes four bytes more, about 11 in place of 7. The messages between servers, the log and checkpoints have changed. One forgery in four billion passes by chance.

**Test.** `ReusedIdTest.aForgedAttemptUnderAnIdDoesNotPassForTheCommitOfItsMinter` and `norDoesItsYesHelpTheMinterToCommitInSomeGroupsOnly`, which failed before the fix. `norDoesItPassForThatCommitWhenTheMinterHasToResolveIt` was the expected failure, and `aMinterThatHasToResolveItsAttemptFindsItsCommitBesideAForgedOneInAnotherGroup` fails if the first commit that is found settles the answer. In `deleted-share.test.ts`, "nor that of other work under its own number…" fails if the TypeScript client resolves the id alone. The wire vectors hold both clients to one fingerprint, and fail if TypeScript leaves a part out of it. `LedgerTest.takesAFewBytesForEachCommit` allows the four bytes more.

**Review.** A second person followed the digest through votes, withdrawals, rechecks and checkpoints, and found no way for two copies of one honest attempt to differ. 1,500 harsh seeds tore no commit. That was before the fix of `Resolve`.

**Review.** A tester ran the fix of `Resolve` on three real servers with TLS and tokens. A call lost its verdict, one of its shares was deleted, and its link was reset. It had committed or had never arrived, with no forgery, one in its own group or one in another. All 20 answers, in Java and TypeScript, agreed with the data. The TypeScript attempts had ranges, guards, patches, appends and places in a list, so the two encodings gave one fingerprint for those. No leader changed in these runs.
