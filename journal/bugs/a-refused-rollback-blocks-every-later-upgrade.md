# After the chart's check has refused a rollback, Helm refuses every upgrade

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of public reports, with Helm 4.2 and 3.19.

**How it showed.** The release stayed `pending-rollback`, and each upgrade failed with "another operation is in progress".

**Cause.** Helm records a rollback before its hooks, and does not mark it as failed if one fails.

**Fix.** A rollback has no hook. It needs none, since [the job that restarts the servers](../decisions/deploy/helm-upgrades.md) waits for a pod that is down.

**Cost.** None.

**Test.** `ChartTest.everyChangeToThePodsIsCheckedAndGetsARolloutJobOfItsOwn`.
