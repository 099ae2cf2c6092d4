# A TypeScript live query keeps its last result when its share is closed

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** The last handle of a share was closed. A query that read it kept its result for as long as no other share changed.

**Cause.** Live queries were woken as watchers are, to which a closing is no change.

**Fix.** `liveQuery` and `useLiveQuery` are woken by a closing too, as in Java.

**Cost.** None.

**Test.** In `live-queries.test.ts`, "a query runs again when a share that it read is closed…", which failed before the fix.

**Review.** A tester ran `liveQuery` on a real server through a close, a close with another open, a reopening, the close of one handle of two, and a deletion. Each ended with the right result, and a close alone called no watcher. `useLiveQuery` was only read.
