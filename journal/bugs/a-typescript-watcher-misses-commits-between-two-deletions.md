# A TypeScript watcher misses the commits between two deletions

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** A busy process heard of 30 deletions, and never of the last commits of 13 of those shares.

**Cause.** It kept only the snapshot from before the first deletion of a task. [Java's twin](a-watcher-misses-commits-between-two-deletions.md) had been fixed alone.

**Fix.** A watcher keeps the snapshot from before each deletion. `isCatchUp` marks a deletion whose last commits may be missing, as when the view was held back. Both clients now play one table of cases.

**Cost.** One snapshot for each deletion is kept until the next microtask.

**Test.** `client/watcher-cases.txt`, played by `WatcherCasesTest` and `watcher-cases.test.ts`.
