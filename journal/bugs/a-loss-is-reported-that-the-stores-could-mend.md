# A consumer is told of a loss that the stores were about to mend

Reports: the simulation, K19. Harm: wrong answer. State: fixed.

**Found by** seed 6100003949.

**How it showed.** With three replicas and two groups, a consumer got `NotRetainedException`. Moments later one store had the whole history. A consumer that had accepted the gap would have skipped five seconds for nothing.

**Cause.** A commit was undecided for seconds, and its page needs all that was applied meanwhile, from one store. Each replica had a hole in that stretch, as it had caught up by a checkpoint, but not all had the same one. They said that they lacked the page before they had asked one another.

**Fix.** A store says so only once every store that is up has answered about each of its holes. Until then it sends an empty page at once, and the gateway goes on to the next. So a true loss is reported later, by a round of questions.

A new consumer that starts with the oldest waits until one store has had those answers, or it would start after a hole that is about to be filled. Waiting for all would refuse it for the minutes in which a new disk is filled.

**A second fix.** A store that could not hear another, though the gateway could, did not wait for that one. The gateway now reports a loss only if [the stores' coverage](../decisions/store/where-the-history-is-whole.md) shows that none of them can mend it. Stores also fetch by way of a third server.

**Test.** `FeedTest.noLossIsReportedWhileTheStoresHaveTheHistoryBetweenThem` and `aNewConsumerDoesNotStartAfterAHoleThatIsAboutToBeFilled`, and `WholeHistoryTest.storesThatCannotHearEachOtherReportNoLossThatTheyCouldMend`.
