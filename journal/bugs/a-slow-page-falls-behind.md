# A page that renders slowly falls behind, and its commits starve

Reports: T5. Harm: broken promise. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** With renders of 100 ms the view was 10 s old, and most calls were refused as `slowLink`.

**Cause.** A browser gives each packet a task of its own, so each frame cost a render, and verdicts waited behind the frames.

**Fix.** When the watchers of a packet have taken 8 ms or more, `Session` gathers packets for 5 ms and handles them in one task. It does not see a render that a framework puts off to a later task.

**Cost.** Up to 5 ms after each slow render.

**Test.** `frames.test.ts`, "a slow watcher is told once of all the frames", which failed before the fix. Its first reproduction, in Chromium, is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
