# A consumer gets the parts of an import

Reports: none. Harm: wrong answer. State: partly fixed.

**Found by** a review of the known issues.

**For users.** A feed gives a finished import's new shares as many commits, so a consumer's copy passes through parts of them.

**How it showed.** A consumer got 114,081 changes of a share whose import had been killed and discarded. `snapshotAt` showed a share half filled.

**Cause.** Once a share was gone, nothing remembered that it had never been open. `snapshotAt` did not look at the import's note.

**Fix.** The directory remembers discarded shares, and gateways leave their changes out of applications' feeds and histories. In `snapshotAt` a share is unavailable while it was closed. Operators' sessions and backups still have every commit.

**What is left.** A feed gives no commit of a share before all of them are final. But a share can be larger than any commit or batch, so they cannot be given as one. A consumer can tell the end by naming the map `$imports`.

**Cost.** The directory has one more list of ranges of ids, from version 12. A page with a discarded share is copied once.

**Test.** `ClosedSharesTest.noConsumerGetsTheCommitsOfADiscardedImport` and `noInterfaceShowsAHalfFilledShareUntilItsImportHasFinished`. `aConsumerGetsAFinishedImportAsOneCommit` is expected to fail.
