# A heap that is full for a moment kills the connection's thread, and every call hangs

Reports: C3. Harm: hang. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** After 300 ms of a full heap the state stayed `CONNECTED`, the view never moved, and no call ended.

**Cause.** Nothing noticed the end of a loop's thread, and only that thread keeps deadlines.

**Fix.** A thread that ends though its loop was not closed tells its connections, which close as after [any unexpected error](error-in-a-frame-leaves-a-hole.md). That is tried until there is memory for it. New connections get another loop.

**Cost.** None beyond that of the other fix.

**Test.** `ThreadTroubleTest.aConnectionWhoseThreadDiesEndsItsCallsAndTheNextGetsAnotherThread`, which failed before the fix. The first reproduction, which really fills a heap, no longer shows it in 25 runs.

**Review.** A second person read the change and ran the first reproduction again. From reading, a future would still not complete if the heap ran out in the few steps between counting its call out and completing it. That was not reproduced.
