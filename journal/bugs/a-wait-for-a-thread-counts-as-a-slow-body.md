# A run that had waited for a thread or for the loop counted as a slow body

Reports: none. Harm: broken promise. State: fixed.

**Found by** a check of the promises under load, on four cores.

**How it showed.** Thousands of calls whose bodies take microseconds were refused with "Its body took 5,670 ms". Reading the cause showed more. Such a call gave up its place among the overlapping writes, so an earlier write could commit after a later one (row 14). It also stopped counting as load, so a process whose loop was behind let in more calls.

**Cause.** A call counted as inside its body from the start of a run until the loop had taken the run's end. Its time counted from the request for the run. So both queues, the executor's and the loop's, were charged to the body.

**Fix.** The body's thread notes when it enters and leaves the body, and only that time makes a rerun slow. TypeScript runs its bodies on the loop, and has no such wait.

**Cost.** Three volatile writes for each run.

**Test.** `WriteOrderTest.aQuickRerunThatHasWaitedForAThreadKeepsItsPlace` and `theWaitForAThreadIsNotBlamedOnTheBody`.
