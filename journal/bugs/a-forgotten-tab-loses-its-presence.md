# A forgotten tab cannot show a presence that nests a record

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who read `usePresence`, before the release of 0.6.0.

**How it showed.** An old page had shown a newer page's presence, whose cursor had one more field. From then on its own was refused, with only a warning on the console, and no other planner saw it.

**Cause.** `usePresence` passed its value to `asNew`, which covers no nested record.

**Fix.** It overwrites its entry, which is absent or its own. `tryAcquire` still puts, since a lease's value may be a copy of another record.

**Test.** "A page shows its presence after it has met a newer page's fields" in `presence.test.ts`.
