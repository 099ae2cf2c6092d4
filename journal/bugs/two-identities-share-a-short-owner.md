# Two identities can share the short owner of ids from 0.3.0

Reports: K37. Harm: security. State: partly fixed.

**Found by** a review of the journal.

**How it showed.** Two identities whose hashes agree in 31 bits can use and resolve each other's ids from before 0.4.0. In any cluster and at any time, a client of one's own making could use both its numbers, and so take two of a leader's rations.

**Cause.** `Identity.owns` accepted the first 31 bits of the number, [which is all that 0.3.0 put into an id](../owners-of-ids.md).

**What we tried first.** Deleting the short form breaks a promise: on the folders of 0.3.0, ids resolve as before, and stored ones can be used. `SavedFoldersTest` holds that.

**Fix.** A short owner counts only in an id that was born before a time in the directory. That is 0 in a new or restored cluster. An upgraded one notes it once, as an hour after its switch to version 9, since a process's idea of the time runs on while the servers are stopped. A recovery keeps it.

**What is left.** Both harms last until those ids have expired, about a day after the upgrade. Nothing in such an id tells the two identities apart, so it can only be given to both or to neither. A folder of 0.4.0 does not say whether 0.3.0 has ever run on it, so it gets that day too.

**Cost.** One command, and one number at the end of the directory, from version 9 on.

**Test.** `AccessTest.anIdWithAShortOwnerThatIsBornNowBelongsToNobody`, which failed before, and `DataFolderTest.anUpgradedClusterNotesOnceWhenShortOwnersEndAndANewOneHasNone`. `AccessTest.anIdFromBeforeTheUpgradeBelongsToOnlyOneOfTwoIdentitiesThatBeginAlike` is expected to fail.

**Review.** A second reader found the argument sound for honest ids. A forged client chooses its ids' births, so its second ration did not end after a day. A gateway now passes on no attempt or turn under a short owner's id that is over a day old, also where outcomes are kept for longer. Such an id can still be resolved. `AccessTest.aShortOwnerTakesNoSecondRationOnceItsIdsHaveExpired` failed before that.

**For users.** For about a day after an upgrade, two identities whose hashes agree in 31 bits can reach each other's ids from 0.3.0, and a forged client can take two rations.
