# Tests changed for a loser's second try

[The client now decides](../decisions/client/a-second-try.md) whether a loser runs again without a turn. The leader's and the gateway's rules for that are gone, and the clients ask for no turn in advance.

| Test | Change | Why it is as strict |
|---|---|---|
| `TurnsTest.aQuickFirstLoserGetsAFreshViewAndNoTicket`, `notSoIfItIsSlowOrSomebodyQueuesForItsKeys`; `CommitsTest.aQuickLoserInABacklogRunsAgainOnceWithoutQueueing` | Deleted with their rules | `ContentionTest` and `reruns.test.ts` have the client's rule, and `CommitsTest.aConflictIsToldBehindTheWinnersEntryAndInItsPacket` has the view |
| `ContentionTest.whereLosingIsUsualTheTurnIsAskedForWithTheAttempt`, `afterASecondCopyOfTheAttemptTheTurnIsAskedForAnew` | Deleted | The Java client no longer sends that message |
| `TurnTakingTest.aTurnThatIsAskedForWithAnAttemptInOneGroupTravelsWithIt` | The lane now asks the leader at the denial, as it did with several groups | The process still gets its grant without another request |
| `UnknownFieldsRaceTest.aBlindWriteThatAStreamOfOthersKeepsDenyingGetsItsTurn` | It demanded at most two runs, and two for some call. It now demands at most three, three for some call, and as many requests for a turn as there are calls with three | The added run is the second try. The first run with a turn must still commit, and the count of turns is new |
