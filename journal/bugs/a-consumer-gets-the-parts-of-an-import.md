# A consumer gets the parts of an import

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** a review of the known issues.

**For users.** If an import is larger than one commit or has `--in-steps`, a feed gives its new shares as many commits, so a consumer's copy passes through parts of them. So it does with `restore --shares`, and with a run that goes on from such an import.

**How it showed.** A consumer got 114,081 changes of a share whose import had been killed and discarded. `snapshotAt` showed a share half filled. And any import with new shares reached consumers in pieces of 256 KB, apart from its changes to shares in use.

**Cause.** Once a share was gone, nothing remembered that it had never been open. `snapshotAt` did not look at the import's note. New shares were always filled in steps.

**Fix.** The directory remembers discarded shares, and gateways leave their changes out of applications' feeds and histories. In `snapshotAt` a share is unavailable while it was closed. An import that fits into a commit is now [one commit](../decisions/cli/closed-shares.md#one-commit), to its new shares and to those in use. That holds for consumers of every release and language.

**What is left cannot be fixed in the feed.** A batch is a list in the consumer's memory, and an event of HTTP is one text. A consumer's memory is bounded, and an import is not. So a feed that never ended a batch within an import would kill the consumer at a large one, and again at each restart. Such an import must come in parts, or be refused. The command cannot refuse just those that matter: it sees only its own identity's consumers, and a consumer that is created later reads the same commits. A feed gives no part before all are final, and a consumer can tell the end by naming the map `$imports`.

A second look weighed three more ways, and built none. To refuse every import that exceeds a commit would stop all first loads of 0.6.0, and whoever then gave `--in-steps` would get the same parts. To have the gateway refuse it only while a consumer covers the shares has that fault too, and misses later consumers. And a run that fits could discard what an earlier one has half filled, but that takes the admin right, and would destroy the work of a run that is still going.

**Cost.** The directory has one more list of ranges of ids, from version 12. A page with a discarded share is copied once. On two cores of a busy machine, 200,000 rows took 2.6 to 3.6 s as one commit, and 2.3 to 3.7 s as 34. The slowest call of another writer took 277 to 468 ms, against 171 to 653. But that one commit must cross the link within the deadline of two minutes, so a slow link needs `--in-steps`.

**Test.** `ClosedSharesTest.aConsumerGetsAFinishedImportAsOneCommit`, `noConsumerGetsTheCommitsOfADiscardedImport` and `noInterfaceShowsAHalfFilledShareUntilItsImportHasFinished`, and the generated `ImporterTest.howeverOftenItIsKilledAnImportThatFitsChangesAllItsSharesInOneCommit`. `ClosedSharesTest.aConsumerGetsAnImportThatNoCommitHoldsAsOne` and `soItDoesIfAnEarlierRunHasHalfFilledTheShare` are expected to fail.
