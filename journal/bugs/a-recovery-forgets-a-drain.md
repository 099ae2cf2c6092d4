# A recovery forgets a drain

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a recovery that lost nothing, a drained server was active, and got replicas again.

**Cause.** The layout was founded anew from bare members. A removal that was under way and the ids of removed servers were forgotten too.

**Fix.** A server that was being drained or removed stays drained, and `recover build` says so. New places are on active stores if there are enough. A removed id stays barred unless `--add` names it.

A first fix let removals go on. The simulation then replaced a leaving server by a new machine under its id, which the recovered cluster removed for good. So the last step is left to the operator.

**Test.** `RecoverTest.aServerThatWasBeingDrainedOrRemovedIsDrainedAfterARecovery` in the simulation.
