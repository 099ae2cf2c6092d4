# A force whose order misses a replica leaves its group stopped

Reports: none. Harm: hang. State: fixed.

**Found by** a reader of the changed tests.

**How it showed.** In a story, the order of a `force-rejoin` was lost on its way to one of two running replicas. The command succeeded, and the directory stayed stopped until it was given again.

**Cause.** The first fix for [replaced runs](a-replaced-run-wakes-and-counts.md) had a replica count a forced vote only once it had had the order itself, and the order was sent once.

**Fix.** A forced run's messages now show how recent its order is, so a replica that has run on needs no order to count it. One that has restarted needs the order for its own vote.
So the gateway repeats it for up to 3 s, until each server has confirmed it (`ForceOrders`), and its answer names those that have not.

**Cost.** One more message between servers. The command waits for the confirmations.

**Test.** `ForkedDirectoryTest.aForceCountsAlsoIfItsOrderMissesTheReplicaThatWins`, which failed before the fix. Its twin, which gave the order a second time, is gone, as there is then nothing left to force.
`ForcingTest.aReplicaThatHasRunOnNeedsNoOrderToCountAForcedOne`, `anOrderThatIsLostAtFirstIsRepeated` and `theOperatorHearsOfAServerThatTheOrderNeverReached` are new.

**Review.** A second person read the change, and agrees that the removed story demanded less than the one that stays.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
