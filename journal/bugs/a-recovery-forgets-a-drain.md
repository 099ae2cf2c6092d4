# A recovery forgets a drain

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a recovery that lost nothing, a drained server was active, and got replicas again.

**Cause.** The layout was founded anew from bare members. A removal that was under way and the ids of removed servers were forgotten too.

**Fix.** Each server keeps its standing, and `recover build` names those that are not active. New places are on active stores if there are enough. A removed id stays barred unless `--add` names it.

**Test.** `RecoverTest.aDrainOrARemovalGoesOnAfterARecovery` in the simulation.
