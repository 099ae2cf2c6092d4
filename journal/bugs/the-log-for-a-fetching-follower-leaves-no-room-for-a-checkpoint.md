# The log that is kept for a fetching follower leaves no room for the next checkpoint

Reports: a test. Harm: crash. State: fixed.

**Found by** `BoundedMemoryTest.theLogThatIsKeptForAFollowerWhichFetchesACheckpointFits`.

**How it showed.** A simulated leader with a heap of 8.39 MB held 8.82 MB, always just before a checkpoint became durable. No real server was seen to run out.

**Cause.** While a follower fetches a checkpoint, the leader puts off the next one and lets its log grow. It gave the log all of the heap's free room. While the next checkpoint was written, the heap then had to hold more log, and the old versions of what that changed. That took over 1 MB, although the checkpoint was hurried.

**Fix.** Room for half of a checkpoint is kept back. The peak is then 7.97 MB. Giving the log half of the room made it 8.32, and a quarter 8.10. In a tight heap a slow follower is overtaken sooner, and the leader then slows its log for it, as before.

**Test.** The story above.
