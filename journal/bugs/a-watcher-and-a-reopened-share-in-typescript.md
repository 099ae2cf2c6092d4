# A watcher misses objects of a share that is opened again, in TypeScript

Reports: T10. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** It got either the difference from the old copy or all objects, depending on whether another share had changed meanwhile.

**Cause.** `copyBefore` compared generations, which a reopened share keeps.

**Fix.** It compares identities, and each open makes a new one. So such a share always comes with all its objects as added.

**Cost.** None.

**Test.** `live-queries.test.ts`, "a watcher gets all objects of a share that is closed and opened again", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
