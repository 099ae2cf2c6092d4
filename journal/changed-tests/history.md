# Tests that the history changed

| Test | Change |
|---|---|
| `CostlyAttemptsTest.anAttemptThatCostsTooMuchIsDeniedWithoutEnteringTheLog` | A group's first leader logs `BeginHistory` beside `BeginEra`, so the test allows that too. It still allows nothing of the attempt but its denial |
| `FormatsTest`, `Specimens`, `WireVectorsTest`, `wire-vectors.test.ts` | They also cover the new messages and blocks |
| `LargeSharesTest`, `ScriptedCatalog` | They supply a new field and a new method |
| `DirectoryTest.aNewGroupTakesNoIdThatWasResolvedBeforeIt` | A new group's `bornAfter` was exactly the highest fenced birth. It is now also at least group 1's time at the growth, so the test fences a birth from just before the growth, and demands a value between that and the growth's end. `OldIdInANewGroupTest` is unchanged |
| `MonitoringTest.theDashboardAndTheAlertsNameOnlyMetricsThatExist` | It first creates a consumer, as one alert reads a metric that each consumer has |
| `EndlessDeletesTest` | The history keeps deleted objects, so its cluster sets `history.size` to 32 MB beside its other short retentions. Its limits are unchanged, so it now also demands that this size holds |
| `FeedTest.aSoleReplicaTakesItsHistoryAlongBeforeItsServerMayGo` | It removes the server, which also cuts it off, where it only drained it, and has twenty times the history |
