# In TypeScript, a dead reference hides the new share of its name

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A body followed a reference into a share that had been deleted and made again, and caught the error. Its write to the new share then threw `ShareNotOpenError`. Java does not have the bug.

**Cause.** A run keeps one writer for each name, and the dead share's had taken it.

**Fix.** A share that a fetch has found deleted gets no writer.

**Test.** "A body that has followed a dead reference" in `remote.test.ts`.
