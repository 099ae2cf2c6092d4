# A second reading of the tests that changed with the late repairs of 0.6.0

The reader wrote none of these changes.

| Test | Verdict |
|---|---|
| [`UnknownFieldsRaceTest`](a-second-try.md) | As strict for what it guards, which is that a denied blind write does not starve. The third run is the second try, which the changelog names. The first run with a turn must commit, and turns are now counted |
| `kept-places.test.ts`, "where losing is usual" | Rightly deleted, as no client of 0.6.0 sends `askTurnIfDenied`. Clients of 0.5.0 do, and `TurnTakingTest` still holds the gateway to it |
| `SmallCallsTest.aFarFetchOfBusyKeys…` | Its limit of time no longer caught [the needless appointments](../bugs/a-read-of-two-busy-groups-starves.md). It now counts them too: none today, 22 with the bug put back, and it allows five. TypeScript has no such test |
| `ActivityTest` | It allowed a key's losses to be off by a factor of two. The sample is 4% off, and may now be off by 10%. A new case demands exact counts of losses and writes while they are too few to be sampled |
