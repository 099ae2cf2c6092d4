# Scattered blind puts, and puts over hidden digits, took too many round trips

Reports: none. Harm: broken promise. State: fixed.

**Found by** a review of [the fix for neighbouring keys](many-blind-puts-miss-their-deadline.md). No release had it.

**How it showed.** In a share that is not open, 2,000 Java puts over digits that their program cannot see took a round trip each. Scattered blind keys took one for each 256, in both clients. A legal transaction could so miss its deadline.

**Cause.** A fetch could name only a range. And a put whose result rests on the stored object read it again, though the check had already brought it.

**Fix.** A fetch names up to 1,000 keys, and 32 such fetches share a round trip. A write that only rests on an object counts it as read without fetching it (`ShareWriter.restOn`). The body is not given that object, and the leader denies the attempt if it is not the snapshot's.

The same review feared that Java's asynchronous calls [overtake each other](a-later-typescript-write-overtakes-a-put.md) while one fetches. They can, and always could: their bodies run on a pool of threads, and `transactAsync` says that they commit in no promised order.

**Cost.** A new form of the fetch in version 9.

**Test.** `RemoteShareTest.scatteredPutsOverUnknownDigitsShareTheirFetchesToo`, and its twin in `glimpses.test.ts`.
