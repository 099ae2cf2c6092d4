# A starved cluster aborts calls as conflicts, and does not refuse them

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** [the twelfth check of the promises](../runs/0.6.0/checking-the-promises-12.md), on `f74e2963`.

**How it showed.** In two runs on four cores, 150,863 and 305,773 calls ran out of time as `CONFLICT`. They applied nothing.

**Cause.** A call that had lost once was blamed on its rivals, however its time had gone. In an overload most of it goes in the process's queue and in slow attempts, and [a key's line is not judged](../decisions/client/refusing-by-the-queue.md) while that queue has a backlog.

**Fix.** Both clients refuse such a call as `OVERLOADED` while the process is congested: its queue has stood for a second, a gateway holds it back, or most of its attempts are slow. A hot key on a healthy cluster still ends calls as `CONFLICT`.

**Test.** `OverloadTest.aCallThatLosesInAnOverloadAndRunsOutOfTimeIsRefusedAndNotBlamedOnItsRivals`, and a twin in `kept-places.test.ts`.
