# A checkpoint that hangs lets the log fill the heap

Reports: none. Harm: crash. State: fixed.

**Found by** a reading of what bounds a log.

**How it showed.** In a test, a replica whose checkpoint never ended kept 92 entries, where its heap had room for 24. It was not run on real servers.

**Cause.** Only a durable checkpoint trims the log in the heap. Until then the number of entries was bounded, but not their bytes.

**Fix.** While a checkpoint is under way, a log may reach twice its usual length, plus its part of the free heap. Then a follower takes no more entries. A leader appends no more, and passes its lead on after 2.25 s.

**Cost.** A group that logs faster than a majority can write checkpoints now waits for them. A sole replica whose checkpoint hangs stops committing.

**Test.** `CheckpointingTest.aReplicaWhoseCheckpointHangsKeepsItsLogWithinItsHeapAndTheOthersGoOn`.
