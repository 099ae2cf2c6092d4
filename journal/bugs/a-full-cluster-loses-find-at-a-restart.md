# After a rolling restart of a full cluster, every `find` fails

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of stress.

**How it showed.** Each server of a full cluster was restarted. An index of 100 entries then said for good that it was being built.

**Cause.** Indexes live in memory. A replica built no plain index while the cluster was full, though the room of one that a restart had dropped was free.

**Fix.** In a full cluster a replica builds plain indexes, the oldest first, while its own objects take under 60% of its heap. Those that were whole before fit, as they were counted when the cluster filled. That also covers a share that an index reads again after a move was called off, and the rebuilding after a very large batch.
Telling old indexes from new ones was considered, but nothing on disk says which were whole.

**Cost.** A plain index that is created in a full cluster is built as well, up to that 60%.

**Test.** `LittleRoomTest.anIndexAnswersAfterARollingRestartOfAFullCluster` failed before the fix.
