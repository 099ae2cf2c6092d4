# Tests changed for the abort storm, and the tests of overload that were restored

| Test | Change | As strict? |
|---|---|---|
| `LimiterTest.aProcessWithABacklogAllowsLessDelay…`, and its twin in `limiter.test.ts` | Deleted | They demanded the rule that [made ordinary calls fail](../bugs/a-short-stall-leaves-hot-entries-collapsed.md), which is gone |

## Restored

These had been eased for [the rule of two thirds](refusing-by-the-queue.md). Each is back with the numbers that it had in `e442b918`. They were marked as expected failures of [their bug](../bugs/an-overload-costs-more-than-before.md), and pass unchanged since [a growing queue is cut](../decisions/client/cutting-a-growing-queue.md). The eased forms stay beside them. `WaitForecastTest` only follows a new parameter.

| Test | What it demands again |
|---|---|
| `HotKeyBacklogTest.norDoesItWaitForHalfOfIt` | A p99 under 5 s in a lasting overload |
| `HotKeyBacklogTest.norAreCallersOfWhomManyWantOneKey` | No refusal after it, for callers that pick their keys at random. That holds with two draws of seven, so it now takes four, with both gaps |
| `OverloadTest.andItIsRefusedWithinFiveSeconds…`, and its twin in `overload.test.ts` | The backlog is gone after 3 s, or 5 |
| `OverloadTest.refusalsStopAtOnceWithTheOverload` | No refusal in the first second after it |
| `OverloadTest.andItIsKnownForOneWithinSevenSeconds` | A cluster that stays slow has refusals by then |
| `OverloadTest.andItsLineIsWorkedOffInTwoSeconds` | A hot key's backlog is gone by then |
| `CrowdedShareTest.andItDoesSoWithinFourSeconds` | A crowded share has refusals by then |
| `CommitsTest.andAfterThreeSecondsItsQueueIsShort` | A lane holds under 600 attempts |
| `LimitsTest.andSevenSecondsAreLongEnough` | A gateway refuses by then |
