# A snapshot of a recent moment could lack a new share's commit

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the simulation's `Succession`, on a tester's lead. That tester had taken 978 snapshots on real servers, and all were right.

**How it showed.** `snapshotAt` gave a snapshot with the time 2413841. It lacked a share that was created meanwhile, and written at 2406770.

**Cause.** `Rewind` listed the shares once, before a group that stamps in the past had reached the moment.

**Fix.** It lists again until it has a list that was made after every group had passed the moment, and copies the shares that are new.

**Cost.** A moment in the past takes no more requests than before. One within the last 30 ms waits until the slowest group has reached it, which the reading of the history did anyway.

**Test.** `SuccessionTest` with `READ_THE_PRESENT`, and a tenth of the simulation's seeds.
