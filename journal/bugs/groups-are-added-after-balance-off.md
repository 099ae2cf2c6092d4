# The balancer adds groups after `balance off` has returned

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** `balance off` was given just as the log said "Growing to 2 groups". It returned, and the groups were added afterwards. Groups cannot be removed.

**Cause.** A planned step waits for the next tick, and only moves of shares were checked again then. Its order was made after the operator's, so it did not give way to that.

**Fix.** A step that has not begun is dropped when balancing is off. One whose order was made earlier gives way as before. A trade of leaders whose first half is done still ends.

**Cost.** None.

**Test.** `BalanceTest.aGrowthThatHasJustBeenPlannedDoesNotBeginOnceBalancingIsOff`, which failed before. It went when balancing by load was removed.

**Review.** A tester read the change, and reran the case twice on real processes. Both times the order came just after the plan to grow, and no group was added. The trades of leaders were only read.
