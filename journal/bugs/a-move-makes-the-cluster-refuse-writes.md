# A move that cannot fit makes the whole cluster refuse writes

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of several groups.

**How it showed.** Data took 34% of each heap, and an operator moved the largest share. About 20 small commits to another share were refused as `CLUSTER_FULL`.

**Cause.** The target stopped copying only at the level at which writes are refused too, and it learned of that level from heartbeats, which are late.

**Test.** `LittleRoomTest.aMoveThatCannotFitFailsNoWriter` is expected to fail.

**For users.** A move that does not fit makes the cluster refuse new data for a moment, until it is called off.
