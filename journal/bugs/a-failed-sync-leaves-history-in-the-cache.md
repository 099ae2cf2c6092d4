# History that a failed sync left only in the cache counts as saved

Reports: the simulation. Harm: lost data. State: fixed.

**Found by** seed 873289.

**How it showed.** With one replica, a consumer got `NotRetainedException` after a power cut. The store had been restarted, had had a sync fail, and had been restarted again.

**Cause.** After a failed sync, Linux still lets the bytes be read, but no later sync saves them. A segment of the same run is cut back to what was synced. Of an earlier run's segment that is not known, so it was kept whole. The next start read it from the cache, and so the replay saw nothing to write again. Then a sync succeeded with nothing to do, a checkpoint replaced the log, and the power cut took the only copy.

**Fix.** An unfinished segment that a store has found on its disk is written again, in place, before it is synced. The write-ahead log does the same with its last flush. It costs up to about 32 MB of writing for each group after a start, on the history's thread, and that was not timed. Less would do, but the file does not say how far it was synced. Cutting it back would lose what the log no longer has.

**Test.** `FeedTest.aSoleReplicaLosesNothingThatAFailedSyncLeftOnlyInTheCache`.
