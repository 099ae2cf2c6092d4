# Beside servers of 0.5.0, the library refused a large delete

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of running a cluster.

**How it showed.** 130,000 blind deletes were refused as too large until the last old server had gone.

**Cause.** Such a cluster cannot check for unknown fields, so each removed key counted as read, which halved the limit.

**Fix.** Beyond 10,000 keys of a share, both clients read their collections instead. Up to that many, the keys still count against the limit.

**Cost.** Until the switch, such a delete conflicts with any write of those collections.

**Test.** `OutcomesTest.veryManyBlindRemovalsReadOneRangeUntilThen` and `own-writes.test.ts`.
