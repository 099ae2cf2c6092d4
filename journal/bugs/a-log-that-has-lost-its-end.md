# A log that has lost its end passes as whole

Reports: R7. Harm: lost data. State: fixed.

**Found by** the reviewer of replication.

**How it showed.** After the newest segments were cut short, zeroed or removed, the servers started without a word, and lacked confirmed commits.

**Cause.** Nothing outside the log said how far it reached.

**Fix.** The file `log-extent` has the oldest segment in use and a synced sequence number. It is written within a second of a flush, before a segment is retired, and at an orderly stop. A log that ends earlier is damaged. If the log begins later, or that file is missing, all groups count as incomplete. So does a replica whose checkpoint has no state in the log, or whose files end before its own committed position.

A loss that is confined to the last second before a crash, and takes the seal with it, still looks like a torn write. To tell them apart, every commit would have to wait for a second fsync.

**Cost.** The folder's format. Two fsyncs a second, and for each retired segment, on the background loop.

**Test.** `LostFilesTest.logsThatHaveLostTheirEndStopTheGroup` and the four after it, which failed before the fix. On real servers, a cut segment, a zeroed page and removed segments no longer show. The storms and the simulation now cut files short.
`ForgeryTest` allows the new file among those that show no damage. `RaftTest`'s hand-made disks, which had only a checkpoint, now have a log too. Their assertions are unchanged.

**Review.** A second person followed a loss of power through each write, and found one false alarm. A newcomer's checkpoint can be durable before its first record, and that made all groups of the server incomplete, which stops sole voters. Now only that group is (`LostFilesTest.aCheckpointThatIsDurableBeforeItsGroupsFirstRecordPutsNoOtherGroupInDoubt`, on a hand-made folder, which failed before). The changed tests are as strict as they were.
