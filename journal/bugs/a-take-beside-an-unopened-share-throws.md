# In TypeScript, a body cannot wait after it has written to an unopened share

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A body wrote blindly to a share that was not open, and then called `take` on an empty queue of an open one. The call failed with `ShareNotOpenError`.

**Cause.** A waiting run follows the view, and looked there for every share that it had used.

**Fix.** It follows only the shares that are open.

**Cost.** None.

**Test.** In `remote.test.ts`, "a body waits for an open share after it has written to one that is not", which fails without the fix.
