# A checkpoint cuts the log although the history's sync has failed

Reports: the simulation. Harm: lost data. State: fixed.

**Found by** seed 6100004201.

**How it showed.** With one replica, a second of one group's history was missing. A new consumer began after the hole, and an old one would have got `NotRetainedException`.

**Cause.** A checkpoint waits for the history's sync to end, and did not ask how it ended. A failed sync drops what was not yet saved. We had counted on the log's disk failing too, and on the restart's replay. But the checkpoint was already written, and its renaming survived the power cut.

**Fix.** A failed sync of the history stops the server's replicas, as one of the log does, and no checkpoint counts after it. The next start replays the log. So a store with such a disk now needs a restart, even where other stores could have filled the hole.

**The common cause.** A failed write, and files that hung for 30 s, let a checkpoint pass too. Now only a full disk does: a failed write stops the store unless less than 128 MB are free, and a history that hangs is waited for.

**Test.** `FeedTest.noCheckpointCutsTheLogAfterTheHistoryCouldNotBeSaved`, and `FeedBurstTest.aHistoryThatHangsLosesNothingAndAnotherReplicaTakesTheLead`.
