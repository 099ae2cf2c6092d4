# A cut-off page loses its copy when one view replaces another of the same share

Reports: 51. Harm: broken promise. State: fixed.

**Found by** the tester of public reports.

**How it showed.** While the network was down, one render swapped two components that used the same share. The new one waited for ten seconds, and then threw.

**Cause.** React runs all cleanups before any new effect, so the last handle was closed just before the next was taken.

**Fix.** `useShare` closes its handle in a microtask, after the render's effects.

**Test.** "So does one that replaces the only other in one render" in `examples/react/test/page.test.ts`.
