# A failed open takes all shares from a process that can reach none, in TypeScript

Reports: C10. Harm: broken promise. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** While an open was pending, the last shares were set aside, and the next snapshot had none.

**Cause.** They must leave the frames for the open to succeed, but left the snapshot too.

**Fix.** No snapshot is published that would have lost all its shares to an outage. A transaction on a share that the frames go on without is refused as unavailable.

**Cost.** None.

**Test.** `lost-group.test.ts`, "an open that fails does not take the last shares", which failed before the fix. The report had no reproduction for TypeScript.
