# Each process that opens a share gets its own copy of the share's tail

Reports: none. Harm: crash. State: fixed.

**Found by** the developer of the limit on unsent bytes, who was trying honest clients on it.

**How it showed.** 100 objects of 100 KB were written to a share on a server of 256 MB. Then 100 sessions opened it at once, and the server ran out of memory.

**Cause.** A fresh copy, a net change and a catch-up on a slow link each fold the share's recent commits into a `FoldedChanges` of their own, which copied every value. `OldCopies` counted that only once the frame was a second old.

**Fix.** A fold leaves objects of 256 bytes or more in the tail, which all sessions share, and copies each only to send it. Keys, small objects and patches still cost each fold its own memory. So what folds have built since their last claims is counted at every step. A fold of over 16 KB waits while the others have more of that than half the room for old copies. The wait ends when frames end, or with the review of those that have become a second old.

**Cost.** Among many large folds an open may wait for a second or more. The review still sends away those that do not fit, as it did. After a write of 60,000 tiny objects, 100 sessions on a real server of 256 MB were sent away 337 times (365 before the fix) until all had their copies. A large object that is then patched counts with its patch, so a slow link gets entries instead of a net change slightly more often.

**Test.** The two stories `BoundedMemoryTest.subscribersThatOpenJustAfterABulkWrite...` had 29 MB and 8.1 MB live in a heap of 8 MB before the fix. `FallingBehindTest` compares folds of large objects with their entries. In the first case, run again on a real server, all 100 sessions were kept, with 93 MB live. So were 100 sessions that had the share open and caught up with that write.

**Review.** A tester found no wrong byte and no open that hung, on real single servers of 256 MB. A writer made random puts, patches, adds and deletes, with many objects near 256 bytes, and 24 subscribers, half on narrow links, compared each frame's copy with a model.
All 1,426 views agreed, from 140 fresh copies, 28 net changes and 3,307 frames of entries. Two more runs added 2,000 tiny objects to each commit, and some 870 sessions each that stalled, closed the share or broke off just after asking for it (in the first run the closes were malformed).
All 441 views agreed, the slowest open that succeeded took 1.9 s, and a last open took 0.25 s or less. But honest subscribers were sent away as too slow 131 times, against 48 fresh copies. That was not compared with the old code.
With 100 openers after a bulk write, all got their copies: in 17 s for tiny objects, after being sent away 287 times, and in 7 s for large ones. With the JVM's optimizing compiler off, the large case took over 40 s and held up another session's commit for 16 and 19 s, against 0.2 s with it on.
The tester only read the offsets into the tail and the release of the count when a session ends, and did not try resumed downloads or several gateway threads.
