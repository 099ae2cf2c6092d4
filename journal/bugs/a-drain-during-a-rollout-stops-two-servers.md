# A drain during a rollout stops two of three servers

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of public reports, under Kubernetes' own controllers.

**How it showed.** A node was drained while a rollout rested between two pods. The rollout then stopped the next pod all the same.

**Cause.** A StatefulSet's rollout ignores the disruption budget, and the chart's check ran only before the first pod.

**Fix.** Kubernetes stops no pod by itself. [A job evicts them](../decisions/deploy/helm-upgrades.md), so that one budget counts drains and restarts.

**Cost.** `kubectl rollout restart` restarts nothing, and Helm waits for the restarts only with `--wait-for-jobs`.

**Test.** `StuckPodsTest.aServerIsEvictedOnlyWhileAllOthersAreReady`, and the seeded `aRolloutEndsAndStopsNoReadyServerWhileAnotherIsDown`.
