# A TypeScript watcher hears of a closed share, just after another was deleted

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the clients.

**How it showed.** One watcher closed a share when it saw that another had been deleted. The next watcher's call still had the closed share, with changes, in 118 of 120 tries.

**Cause.** A watcher is first given the snapshot from before a deletion, and that was handed out as it had been kept.

**Fix.** Shares that have been closed since are taken out of it, as in Java.

**Cost.** None.

**Test.** "the snapshot from before a deletion lacks a share that another watcher has just closed" in `deleted-share.test.ts`, which failed before.

**Review.** A tester ran the first case again with a real server. None of 120 later calls had the closed share. Reading the change showed nothing more.
