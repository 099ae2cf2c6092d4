# A nearly full disk gives up history that a consumer has not read

Reports: K13. Harm: lost data. State: fixed.

**Found by** a reading of the documents.

**How it showed.** Stores dropped their oldest history for want of disk, within its retention, and a consumer that was behind lost commits.

**Cause.** That was the design: commits went first.

**Fix.** A store that is short of disk gives up only what all consumers have acknowledged, or what another holder with room keeps. Otherwise it writes on into its reserve, and after a second has all gateways refuse writes but deletes. A consumer that has already missed commits holds nothing back. A move does not end while all new holders lack the room for unread history.

**Cost.** A forgotten consumer stops writes if all disks of a group are smaller than the retention needs. `status` warns at half of that room. If something else fills such a disk to the last byte, the store stops, as it does for its log.

**Test.** `KeptHistoryTest.fullDisksKeepWhatAConsumerHasNotReadAndHaveWritesRefused` and `fullDisksStopNoCommitWhileAnotherStoreHasRoom`.
