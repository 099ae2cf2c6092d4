# Stories that pass only by their seed

## The problem

A story draws all its delays from one seed, so any change to the system shifts every later draw. Some stories then failed, and passed again after the next change. Each such story sits on its limit, and a limit may not be moved to suit the system.

## How they were found

We added a thousand, and its multiples, to the seed in `Scenario`'s constructor, in a copy that is not committed, and ran every story. That shifts the cluster's draws and keeps each story's own workload. Stories that do not use `Scenario` were not shifted.
None of the failures was a loss or a wrong answer.

| Story | Failed with | Cause | Cure | Then failed with |
|---|---|---|---|---|
| `SlowHandoffsTest.writersThatAreAllShortOfProcessorTimeAreServedAlike` | 8 of 40 seeds | A lease rested on one chance wait for a thread | [The process's recent waits count](../../bugs/like-writers-count-as-slow.md) | 0 of 32 |
| `HotKeyBacklogTest.anOverloadIsRefusedFairlyAndDoesNotWaitOutItsDeadline` | 2 of 3 | Each key's line kept five rounds of calls | [It keeps two](../../decisions/client/admission.md#how-many-calls-a-slow-line-keeps) | p99 of 2.5 s, of 5 allowed |
| Six stories of `OrderOfTimesTest` | 2 of 3 | The gateway refuses a held attempt after 2 s, just when the process sends a second copy. That copy got no answer, so the call ended as unknown, at its deadline | Each copy gets its refusal, up to eight | 0 of 9 |
| `HotKeyBacklogTest.callersThatTryAgainAreRefusedNothingSoonAfterTheOverload` | 5 of 8 | See below | | 0 of 20 |
| `CrowdedOrdersTest.manyProcessesCreateAShareWhoseDeletionWaitsForAMove` | 2 of 4 | Each repeat of a deletion that could not succeed made creators wait 2 s more, and a few missed all five gaps | The deletion of a moving share is called off at once | 0 of 12 |
| `HalfOfTheStoresTest.neitherSideOfASplitCommitsAlsoAfterARestart` | 3 of 16 | A Java process waited 3 s for each learned address that was out of its reach, while its given gateways were well again | It asks those meanwhile. The longest wait fell from 6.2 to 2.8 s. TypeScript already takes both kinds in turn | 0 of 24 |
| Two stories of `LostGroupTest` | 2 of 3 | [The test was wrong](../../changed-tests/steady.md): it took the process's clock for true | | 0 of 9 |

## A trend that chance ends or prolongs

Shorter lines made the story of callers that try again worse: it had failed with one of three seeds, and now failed with five of eight. We had run it only with its own seed before that change went in. Longer lines had hidden two faults of `WaitForecast`, since twenty callers on seven keys were seldom five in a line.

- **A dip of one call ended a trend of six seconds.** The process then refused nothing for four seconds, and its first brief pause came six seconds after everybody else's. Now a dip of up to four calls is passed over, if the period before grew by twice as much. That alone left 2 failures in 16.
  We did not forgive every small dip, as a caller with a fixed number of calls in progress would then slowly build a trend out of its ups and downs.
- **A brief pause saw 19 calls and then 20,** because one caller was between two calls at the first look. Now the highest count of the pause's first quarter is the base.

The cost is that refusals can go on for one more half second after a small process's overload. None of this was measured on real processes.

## What is left

After those cures, all stories ran with their own seed and eight others. These two failed, and both also failed before the cures.

| Story | Fails with | What is known |
|---|---|---|
| `BusyGatewayTest.theOnsetOfACrushingOverloadMakesNoViewSoOldThatCallsAreRefusedForIt` | 1 of 12 seeds | The gateway's queue keeps the first probes waiting for over 1.25 s, so a process or two take it for dead, and refuse calls as `UNAVAILABLE` and not as `OVERLOADED`. It was 6 of 12. Counting a confirmation as a sign of life left 3, sending an overdue pulse with any packet left 2, and both leave one, in which a process gets no packet for 1.45 s. The gateway would have to answer probes ahead of attempts, or processes hold back sooner |
| `GatewayAffinityTest.aLostGroupMakesNoGatewayCopyItsNeighboursShares` | 3 of 16 | In one of them, one gateway holds 23 shares after the outage where it held 21. The cause was not traced |

Both have since been traced: the first to [the gateway](../../bugs/a-pulse-waits-twice-in-a-late-lane.md), and the second to [the test](../../changed-tests/core.md) and [a race](../../bugs/a-returning-group-makes-needless-copies.md).

Nine seeds seldom show a story that fails once in twenty, so there may be more.
