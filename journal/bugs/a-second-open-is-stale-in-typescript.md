# A second open returns a stale copy, in TypeScript

Reports: T11. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** 19 of 20 opens of a share that was open already lacked a commit that had been confirmed before the call.

**Cause.** An opening ended as soon as the latest snapshot had the name.

**Fix.** Unless the gateway has been asked for all its shares since it began, an opening ends only in a view whose probe was sent after that. It sends a probe early, and keeps the share open while it waits. `useShare` promises no such thing, and takes a handle on an open share at once, so that a page which is cut off can still mount components.

**Cost.** A second open takes a round of the leaders, and fails while the cluster is out of reach.

**Test.** `stale-copies.test.ts`, "a second open waits for what was confirmed before it", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read it, and found no fault. Java lacked the rule: see [that bug](a-second-open-is-stale-in-java.md).
