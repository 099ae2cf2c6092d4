# A consumer that a recovery has lost starts anew, after the gap

Reports: K4. Harm: wrong answer. State: partly fixed.

**Found by** the ninth check of the promises.

**How it showed.** If a consumer was created among the commits that a recovery lost, its next `feed` made a new one. That started after the gap, with no error.

**Cause.** Consumers are kept in group 1's log. Once their creation is lost, the cluster cannot tell one from a consumer that is really new.

**Fix.** While a recovery's gap is retained, every new consumer starts before it, and so meets its error. One that asks for the present starts at the gap's edge, since a program passes the same start each time. We did not have programs say whether they expect their consumer to exist, as the default would have stayed silent.

**Cost.** Consumers that are really new get the error too, and must seek past the gap.

**What is left.** A lost consumer that returns only after the gap has expired still passes for new. To tell it, every new consumer would have to get the error for ever.

**Test.** `FeedTest.aConsumerThatARecoveryHasLostIsToldOfTheGap`. `alsoIfItReturnsOnlyAfterTheGapHasExpired` is expected to fail.

**For users.** A consumer whose creation a recovery has lost starts anew with no error if it stays away for longer than the history's retention.
