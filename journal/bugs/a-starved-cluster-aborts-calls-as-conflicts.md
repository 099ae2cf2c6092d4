# A starved cluster aborts calls as conflicts, and does not refuse them

Reports: a tester. Harm: broken promise. State: open, without a test.

**Found by** [the twelfth check of the promises](../runs/0.6.0/checking-the-promises-12.md), on `f74e2963`.

**For users.** If servers and clients are far short of cores, calls can run out of time as `CONFLICT`, where they should be refused as overloaded. They apply nothing.

**How it showed.** In two runs on four cores, 150,863 and 305,773 calls ended so. After later changes to admission, a warm cluster under four times its load aborted 167. The starved runs were not repeated.

**Leads.** The [rule for overload](../decisions/client/refusing-by-the-queue.md) does not judge a hot key's line while the process's own queue has a backlog. We have not traced it.
