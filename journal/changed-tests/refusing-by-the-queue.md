# Tests changed by the new rule for overload

[The rule](../decisions/client/refusing-by-the-queue.md) lets calls wait for two thirds of their deadline. These tests demanded less than that. No second reader has judged them yet.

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
