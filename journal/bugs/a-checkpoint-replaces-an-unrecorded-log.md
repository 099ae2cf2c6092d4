# A fetched checkpoint replaces the last log that has some commits

Reports: K1. Harm: lost data. State: fixed.

**Found by** the simulation, in seed 1053000390.

**How it showed.** A consumer got `NotRetainedException` after a power cut and one lost disk.

**Cause.** Servers 4 and 8 committed about 18 batches while server 3 heard nothing. Server 8 lost power, and with it the unsynced end of its history, though not of its log. Server 3 caught up by a checkpoint, and server 4 lost its disk before server 3 had fetched the history. Server 8 was then offered a checkpoint too. A restarted replica applies nothing until a leader shows its log to be committed, so it dropped that log unreplayed.

**Fix.** An offer names the terms of the checkpoint's log, which show how far the replica's own log is committed. The replica applies that much and syncs its history, while it fetches. Only then does the checkpoint replace its log.

**Cost.** A replica that has been away for long first replays its own log, as after a short absence. One whose history hangs installs no checkpoint.

**A wrong guess.** The report named two recoveries. Those were the simulation's act of healing the faults, and played no part.

**Test.** `KeptHistoryTest.aReplicaRecordsItsOwnLogBeforeACheckpointReplacesThat`.
