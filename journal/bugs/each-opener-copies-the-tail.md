# Each process that opens a share gets its own copy of the share's tail

Reports: none. Harm: crash. State: fixed.

**Found by** the developer of the limit on unsent bytes, who was trying honest clients on it.

**How it showed.** 100 objects of 100 KB were written to a share on a server of 256 MB. Then 100 sessions opened it at once, and the server ran out of memory.

**Cause.** A fresh copy, a net change and a catch-up on a slow link each fold the share's recent commits into a `FoldedChanges` of their own, which copied every value. `OldCopies` counted that only once the frame was a second old.

**Fix.** A fold leaves objects of 256 bytes or more in the tail, which all sessions share, and copies each only to send it. Keys, small objects and patches still cost each fold its own memory. So what folds have built since their last claims is counted at every step. A fold of over 16 KB waits while the others have more of that than half the room for old copies. The wait ends when frames end, or with the review of those that have become a second old.

**Cost.** Among many large folds an open may wait for a second or more. The review still sends away those that do not fit, as it did. After a write of 60,000 tiny objects, 100 sessions on a real server of 256 MB were sent away 337 times (365 before the fix) until all had their copies. A large object that is then patched counts with its patch, so a slow link gets entries instead of a net change slightly more often.

**Test.** The two stories `BoundedMemoryTest.subscribersThatOpenJustAfterABulkWrite...` had 29 MB and 8.1 MB live in a heap of 8 MB before the fix. `FallingBehindTest` compares folds of large objects with their entries. In the first case, run again on a real server, all 100 sessions were kept, with 93 MB live. So were 100 sessions that had the share open and caught up with that write.
