# A follower with a slow disk runs out of memory

Reports: none. Harm: crash. State: fixed.

**Found by** the tester of disks and outcomes.

**How it showed.** With fsyncs of 100 ms and 12 MB of writes a second, a follower of 512 MB exited after half a minute.

**Cause.** Its log kept up, but applying waited for the history. Only the number of entries in the heap was bounded.

**Fix.** A follower takes no entries while more is committed and unapplied than the heap has room for in its log. It still answers the leader, and later gets the entries or a checkpoint. What it replays after a start does not count.

**Cost.** A group that needs such a follower for its majority commits only as fast as that applies.

**Test.** `CheckpointingTest.aFollowerThatCannotApplyTakesNoMoreEntriesAndCatchesUpLater`.
