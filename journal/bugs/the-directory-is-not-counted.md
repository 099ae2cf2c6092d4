# The directory is in no account of the heap

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the core.

**How it showed.** A cluster with heaps of 256 or 384 MB had 99,000 shares with names of 200 bytes, and `status` said that all was well. A plain `drain` then killed the server that took over a replica of group 0.

**Cause.** `Heap` did not count the directory, and the creation of shares was refused only by their number. Every server keeps a copy, a replica of group 0 builds another, and the whole is encoded for the disk, for checkpoints and for other servers.

**Fix.** The directory counts as data on every server: twice as it is held, and four times as it is encoded. So each server always has room for a replica of group 0. The directory's leader refuses shares that would take any running server to half of its heap. It goes by its own state and by what it has proposed, so a burst of calls cannot get ahead of the heartbeats. Shares that exist can still be opened by `create`, and deleted.

**Cost.** A share counts about 850 bytes, and ten for each byte of its name. A heap of 256 MB takes about 33,000 shares with the longest names, and 100,000 of those are 14% of a heap of 2 GB. A full cluster refuses new shares, which it used to take. Heartbeats have one more field.

**Test.** `BoundedMemoryTest.sharesAreRefusedBeforeTheirNamesFillAHeapAndAreTakenAgainOnceSomeAreDeleted`.

**Review.** A tester reran the case once on real servers with `memory=256m`. Creation was refused after 32,000 shares, at 48% of the heap, and the drain killed no server and failed no commit. The drained server kept one replica, for which `status` said that no other had room. Bursts of creations and deleting to make room were only read.
