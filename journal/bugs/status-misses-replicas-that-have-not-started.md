# `status` names no problem while an emptied server has yet to start its replicas

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the core.

**How it showed.** For a moment after a store had started with an empty disk, `status` exited with 0. A script that then stopped the next store stopped the groups.

**Cause.** A server that answered, but had no replica to report yet, was neither down nor behind.

**Fix.** A store that is not ready counts as far behind in each group whose leader has it as a voter, until it runs that replica.

**Cost.** None.

**Test.** `SlowServerTest.statusNamesAnEmptiedServerThatHasYetToStartItsReplicas`, which failed before.
