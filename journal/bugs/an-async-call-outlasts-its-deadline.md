# An asynchronous call ended many seconds late, behind other calls' bodies

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** A Java process started 240 calls whose bodies computed for 150 ms, and then one with a deadline of 500 ms. That one was refused after 6 s.

**Cause.** [An earlier fix](calls-wait-for-the-executor-without-a-deadline.md) bounded the executor's queue by its length, and not by time. Outcomes waited in the same queue.

**Fix.** At each tick the connection looks for calls that are a second past their deadline, and wait for the executor to run or to end. A thread of the library's ends them. It runs no body.

**Cost.** The callbacks of such a call do not run on the application's executor. Each tick goes through the calls in progress.

**Test.** `BusyExecutorTest.aCallEndsSoonAfterItsDeadlineThoughItsBodyStillWaitsForAThread` and the one after it, which failed before the fix.
