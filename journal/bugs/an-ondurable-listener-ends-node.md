# An `onDurable` listener that throws ends the Node process

Reports: T7. Harm: crash. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** The process ended before the caller was told of its commit.

**Cause.** The listener ran in a bare microtask.

**Fix.** What it throws is logged, as for watchers.

**Cost.** None.

**Test.** `frames.test.ts`, "what an onDurable listener throws is logged", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
