# Tests changed for the abort storm, and the tests of overload that were restored

| Test | Change | As strict? |
|---|---|---|
| `LimiterTest.aProcessWithABacklogAllowsLessDelay…`, and its twin in `limiter.test.ts` | Deleted | They demanded the rule that [made ordinary calls fail](../bugs/a-short-stall-leaves-hot-entries-collapsed.md), which is gone |

## Restored

These had been eased for [the rule of two thirds](refusing-by-the-queue.md). Each is back with the numbers that it had in `e442b918`, and fails, so it is marked with [its bug](../bugs/an-overload-costs-more-than-before.md). The eased form stays beside it, with its load and assertions unchanged, since an expected failure guards nothing.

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
