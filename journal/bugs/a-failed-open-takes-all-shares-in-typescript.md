# A failed open takes all shares from a process that can reach none, in TypeScript

Reports: C10. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** While an open was pending, the last shares were set aside, and the next snapshot had none.

**Cause.** They must leave the frames for the open to succeed, but left the snapshot too.

**Fix.** No snapshot is published that would have lost all its shares to an outage. A transaction on a share that the frames go on without is refused as unavailable.

**Cost.** None.

**Test.** `lost-group.test.ts`, "an open that fails does not take the last shares", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A tester ran [the same cases as for Java](failed-open-takes-all-shares.md) with real Node processes and servers, with the same results. The share stayed in the snapshot after a plain failed open, and calls on it were refused at once. It was still lost if the open also named a healthy share, and its lost one was already open or still being asked for. That has [since been mended](an-open-of-several-takes-all-shares.md). No browser was tried.
