# With one node down, `helm upgrade` stops the last server, and the cluster stays down

Reports: issue 61. Harm: hang. State: fixed.

**Found by** a review, under Kubernetes' own controllers.

**How it showed.** The node of pod 0 was dead. The rollout stopped pod 2, so pod 1 lost its majority and turned unready. The chart's job deleted it, though it kept pod 2's restart token. Both ran again, and neither could vote.

**Cause.** The job took any outdated pod that was not ready for a stuck one, and readiness depends on the other servers. The disruption budget's `AlwaysAllow` let a drain do the same. The job was also rendered only for `helm upgrade`, so a rollback to the first revision and `helm template` lacked it.

**Fix.** [A check before the upgrade, and a patient job](../decisions/deploy/helm-upgrades.md). The budget has Kubernetes' default policy again.

**Cost.** An upgrade first waits for one small job. A cluster whose servers run but stay unready takes a minute for each to repair.

**Test.** `StuckPodsTest`, and `ChartTest.everyChangeToThePodsIsCheckedAndGetsARolloutJobOfItsOwn`.
