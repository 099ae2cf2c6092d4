# A consumer that a recovery has lost starts anew, after the gap

Reports: K4. Harm: wrong answer. State: fixed.

**Found by** the ninth check of the promises.

**How it showed.** If a consumer was created among the commits that a recovery lost, its next `feed` made a new one. That started after the gap, with no error.

**Cause.** Consumers are kept in group 1's log. Once their creation is lost, the cluster cannot tell one from a consumer that is really new.

**First fix.** While a recovery's gap is retained, every new consumer starts before it, and so meets its error. One that asks for the present starts at the gap's edge, since a program passes the same start each time. We did not have programs say whether they expect their consumer to exist, as the default would have stayed silent.

Consumers that were really new got the error too. A lost consumer that returned only after the gap had expired still passed for new. So did, after a restore, one that was created after the backup, or whose backup is from 0.4.0 or before.

**Why we believed that no fix existed.** Take two runs that differ only in whether the consumer was created on the disks that were lost. The surviving disks are the same in both, and so is the later call of `feed`, since a program that relies on the acknowledged position stores nothing. One run demands an error and the other forbids it, as a new consumer must start without one. We break the second promise while the gap is retained. To break it for ever would make every new consumer fail for the rest of the cluster's life. A program that stores its position is always told.

**Review** of the argument, by a reader who did not write it. It holds while `feed` creates consumers. These three were designed, and none was built. Telling every server of a new consumer does not reach a survivor that was down, nor an earlier backup, and waiting for all would stop creation while one is down. A separate call to create consumers changes nothing for a program that makes it at each start, so only operators could be allowed to, which breaks every program that reads the feed. Giving all new consumers the error after a restore would only move that case to the end of the retention, and fail each new program on a restored copy.

**Fix.** The proof rests on one call that both opens and creates, so we split it, as PostgreSQL does for replication slots. `feed` fails if the consumer is missing, and `createFeed` fails if it exists. The review was wrong that only operators could be allowed to create: a program that creates at each start must catch an error to do so, and has then chosen the gap. The start before the gap is deleted. A consumer that an operator has removed is now told too.

A request is repeated when its answer is lost, and must not then fail on its own consumer. So the client draws the serial number, and the gateway compares it. A look at the list before the request would have let two racing creators both succeed, one of them with the other's start. That is how the call still works until an upgrade has ended.

Clients of 0.5.0 create by opening. A gateway refuses that in a cluster that has ever been restored or has lost commits.

**Cost.** Each new consumer takes one more command.

**Test.** `FeedTest.aConsumerThatARecoveryHasLostIsToldSo` and `alsoIfItReturnsOnlyAfterTheGapHasExpired`, `InheritedConsumersTest` for a restore, `ChangesTest` for a removal, and `CreatingConsumersTest`.
