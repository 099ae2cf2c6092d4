# Tests changed for bundles and overload

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** The two of `CommitsTest` are as strict. `inventedOriginsRunOut` is a little weaker, as an attempt that waits for ever would pass. The new inputs of `WaitForecastTest` were not tried against a planted fault.

**Third reading.** `inventedOriginsRunOut` is as strict again. It answers the 10,000, and demands that the known origin's attempt is then sent.

| Test | Change | Why it is as strict |
|---|---|---|
| `Wiretap`, `Sieve`, `ScriptedLeader` | They show a bundle as its attempts, and its answer as their votes | No assertion changed. `Sieve` passes them on one by one, so its stories do not reach the leader's quick path |
| `CommitsTest.aGreedySessionGetsHalfTheLane...` | It demanded that 1,500 attempts are sent at once. Now 256 are | It also demands that all 1,500 commit, and still that 2,500 are refused and a newcomer's is sent |
| `CommitsTest.anOverloadedGroupIsKeptBusyAndItsQueueShort`, `LimitsTest.aSlowSpell...` | They throw other messages away before the vote and not after it, as a vote now lets the next attempt go | The first's limit of 600 now counts those that wait in the lane too |
| `LimitsTest.inventedOriginsRunOut...` | The known origin's attempt, which waits behind 10,000, must not be refused, where it had to be sent | The newcomer's must still be sent |
| `WaitForecastTest.aCallerThatIsBetweenTwoCallsDuring...` | Brief pauses are gone, so it tells the same story in a full pause | It demands that nothing is refused after the pause |
| `HotKeyBacklogTest.norAreCallersThatTryAgainALittleLater` | It is no longer expected to fail | |
