# A restart fills the disks with history that was given up

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of the servers' fixes.

**How it showed.** 15,000 updates of one field of a 100 KB object make 1.5 GB of history, which stores with disks of 600 MB rightly shorten. There is no consumer. After each restart every replica stops with "No space left on device". It is a regression of 7fc6a02b, and 0.4.0 starts and commits.

**Cause,** from reading. The replay makes all blocks since the checkpoint again. `LastCopy.spareThrough` is 0 until group 1's leader has told of the consumers, and that leader is still replaying. So nothing may be dropped, and nothing slows the replay.

**Fix.** A store notes on its disk how far it has given up each group's history, and a replay does not make that again. It also notes whether no consumer held anything back, which covers a burst that was logged and never recorded. For that, every store whose disk is smaller than `history.size` asks about the consumers twice a second. We did not go by the store's own replica of group 1, as early in a replay that lacks the consumers that were created later.

**Cost.** The folder has new, empty files. A store that is 16 MB beyond its room [pauses](a-full-store-that-catches-up-stops-for-good.md).

**Test.** `FullDisksTest.aReplayKeepsTheHistoryWithinTheDisk` and `soDoesAReplayOfCommitsThatWereNeverRecorded`.
