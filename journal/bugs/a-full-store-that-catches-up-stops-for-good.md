# A nearly full store fills its disk when it catches up

Reports: a-full-store-that-catches-up-stops-for-good. Harm: crash. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** With a consumer behind, a store with 120 MB free came back after 8,000 updates of a large object. It ran out of space at every start, though both others had that history. 0.4.0 did not.

**Cause.** The store wrote faster than it could hear what the others had. Its brake was set only once a tick, and only once it had heard of the consumers.

**Fix.** The replicas count what they record, and begin no batch once that takes the history 16 MB beyond its room. They wait until room is made, or writes are refused for the last copy, or 5 s have passed. That alone failed on real servers, as the thread that records may lag by thousands of batches. So with less than 1 GB of room left, it may not lag.

**Cost.** Such a store catches up at 16 MB of history a tick, and applies commits on one thread. One that starts far beyond its room, with nobody to ask, starts 5 s later.

**Test.** `FullDisksTest.soDoesCatchingUpWithWhatOthersKeepForAConsumer`.
