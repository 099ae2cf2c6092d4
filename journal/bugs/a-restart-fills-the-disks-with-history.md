# A restart fills the disks with history that was given up

Reports: none. Harm: crash. State: open.

**Found by** the tester of the servers' fixes.

**For users.** If the log since the last checkpoint yields more history than the disks have free, a restart of all stores fills the disks, and the cluster stays down until they are enlarged.

**How it shows.** 15,000 updates of one field of a 100 KB object make 1.5 GB of history, which stores with disks of 600 MB rightly shorten. There is no consumer. After each restart every replica stops with "No space left on device". It is a regression of 7fc6a02b, and 0.4.0 starts and commits.

**Cause,** from reading. The replay makes all blocks since the checkpoint again. `LastCopy.spareThrough` is 0 until group 1's leader has told of the consumers, and that leader is still replaying. So nothing may be dropped, and nothing slows the replay.

**Why it is open.** No fix has been tried. Dropping before the consumers are known would lose unread commits, so a store has to save what it has given up, or learn of the consumers another way.

**Test.** `FullDisksTest.aReplayKeepsTheHistoryWithinTheDisk` is expected to fail.
