# A loop of transactions hangs its process once a share is set aside

Reports: T6. Harm: hang. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** A consumer of a queue never read its socket again after its group had paused for 5 s.

**Cause.** Each call was refused without waiting for anything but promises, so the loop was an endless chain of microtasks.

**Fix.** After 16 calls in one task that have sent nothing, however they end, the next ones wait for a timer.

**Cost.** Such a loop makes about 16 calls a millisecond at most.

**Test.** `lost-group.test.ts`, "a loop of refused transactions lets the process run its timers", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
