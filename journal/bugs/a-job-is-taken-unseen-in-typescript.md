# A job is taken unseen, in TypeScript

Reports: none. Harm: lost data. State: fixed.

**Found by** looking for siblings of Java's cancelled take.

**How it showed.** A call could not be given up, so a worker that stopped waiting still took the next job. And a take whose outcome was unknown did not say which job it may have taken.

**Cause.** There was no way to abort, and an unknown outcome had no value.

**Fix.** The option `signal` ends a call that has no attempt on its way, and leaves any other to its outcome. An unknown outcome carries the body's value.

**Test.** The last three in `silent-losses.test.ts`.
