# Tests changed by the new rule for overload

[The rule](../decisions/client/refusing-by-the-queue.md) lets calls wait for two thirds of their deadline. These tests demanded less than that. The second reader's verdict is at the end.

| Test | Change | As strict? |
|---|---|---|
| `OverloadTest.twiceTheCapacity…`, and its twin in `overload.test.ts` | The backlog may take 14 s to drain at half the load, and not 3 or 5. Counting starts 2 s later | No |
| `OverloadTest.anObjectThatIsWantedTooOften…` | The line may take 8 s to drain, and not 2 | No |
| `OverloadTest.refusalsSayWhenToTryAgain…` | Refusals may last for a second after the overload, and none may follow for 10 s | No, but it is the new promise |
| `OverloadTest.aClusterThatStaysSlow…`, `LimitsTest.aSlowSpell…`, `CrowdedShareTest.aShareThatIsWantedTooOften…` | They run longer before they demand refusals. The first now also demands the full rate | Later, on purpose |
| `CommitsTest.anOverloadedGroup…` | The lane may hold its budget, and not 600. `LimitsTest.aQueueThatWouldOutlastADeadline…` has the rule | No |
| `HotKeyBacklogTest.anOverloadIsRefusedFairly…` | The p99 may be 9 s, and not 5 | No |
| `HotKeyBacklogTest.aBurstOnlyWaits` | The burst has four times the usual rate, and not six | No |
| `HotKeyBacklogTest.callersThatTryAgain…`, `norAre…` | The callers are spread evenly over the keys, as eight on one key wait over two thirds of their deadline. They are watched for 3 s, and not 1 | Partly |
| Both clients' tests of callers that try again | Refusals must end after 1 s, and not 7 or 20, with up to 6,000 callers | Stricter |
| `WaitForecastTest`, `wait-forecast.test.ts` | Deleted with the trends and pauses. Their cases of callers that try again are in the row above | |

## The second reader's verdict

**No numbered promise was weakened.** Rows 53 and 55 say nothing of how long a call waits in an overload. Every test still demands the full rate, and that a call which does not commit is refused. The new times follow from the rule: 6.7 s of work drain in 13.3 s at half the load. The changelog names that cost.

**One sentence of 0.5.0's manual was given up:** "Nothing is refused while the work in hand does not grow, so a burst only waits." Two rows above were bent round that. The old burst, and eight callers on one key, now have calls refused that would have committed in the last third of their deadline. The goal was that no call with time left is refused, so these are small misses of it, which [the rule's page](../decisions/client/refusing-by-the-queue.md) weighs.

The old burst is back, as `HotKeyBacklogTest.aBurstThatNeedsNearlyAWholeDeadline…`. Under one call in a hundred may be refused, and none may run out of time. The manual no longer says that every burst only costs time. The uneven callers have no test.

`LimiterTest` and `ContentionLimitTest` follow a renamed class, and are as strict.
