# After a rolling restart of a full cluster, every `find` fails

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of stress.

**How it showed.** Each server of a full cluster was restarted. An index of 100 entries then said for good that it was being built.

**Cause.** Indexes live in memory. A replica built no plain index while the cluster was full, though the room of one that a restart had dropped was free.

**Test.** `LittleRoomTest.anIndexAnswersAfterARollingRestartOfAFullCluster` is expected to fail.

**For users.** After a restart in a full cluster, an index that is not unique does not answer until there is room.
