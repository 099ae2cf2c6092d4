# Upgrades by Helm

**Status: current.**

With one of three nodes dead, [`helm upgrade` took the cluster down for good](../../bugs/the-charts-repair-job-stops-the-last-server.md). Without the repair job it still paused it twice, for 13 s and 11 s, and a new pod that never started would have made the first pause last. So there were two things to mend.

## Evicting

The hook below was our first answer, and it guards only the first pod. Testers then stopped two servers with [a drain between two pods](../../bugs/a-drain-during-a-rollout-stops-two-servers.md), and [blocked Helm with a refused rollback](../../bugs/a-refused-rollback-blocks-every-later-upgrade.md). Only the eviction API checks and stops in one step. So we took the first option of the table after all, and its costs.

| Option | Verdict |
|---|---|
| The job sets the budget to 0 during a rollout | It stops drains, but not a node that dies between two pods |
| A permanent controller | It would also serve `kubectl rollout restart`, but takes a pod for ever, and Helm could not wait for it |
| **`OnDelete`, and the job of each revision evicts** | Chosen. It has no deadline and 1,000 tries, so that it does not leave old pods unnoticed |

The hook stays for upgrades. Safety no longer rests on it, but it reports a bad image, or a pod that is down, before anything is changed.

## Not beginning

A StatefulSet stops its highest pod whether or not the lower ones are ready, and a disruption budget has no say.

| Option | Why not |
|---|---|
| `OnDelete`, with a job that rolls the pods out by evictions | `kubectl rollout restart` would do nothing, `helm --wait` would not wait, and a failed job would leave old pods unnoticed |
| A `partition` that a job lowers | The same, and a crashed pod below it comes back with the old revision |
| `maxUnavailable` of the StatefulSet, which counts pods that are down | It is behind a feature gate in most releases that the chart supports |
| `lookup` in a template | It sees nothing under `helm template` |
| **A hook that fails the upgrade** | Chosen at first. It runs the new image, so one that cannot be pulled or run fails before any server has it |

It must not refuse the upgrades that mend things. A cluster with no ready pod has nothing to lose. If only the highest pods are down, as after a bad setting, the rollout replaces those first and waits for them. An upgrade that leaves the pods' template alone, such as the withdrawal of a key, restarts nobody, which a checksum tells.

## Repairing

The job must never stop the trustee of a restart token. "Delete only pods that were unready before the upgrade" is not enough: if the first upgrade hangs on a bad image, the trustee is unready before the second. Asking the server is exact, but servers of 0.5.0 cannot answer, and those are the ones that this upgrade replaces.

So the job goes by what Kubernetes knows. A server that does not run keeps no token, and is replaced at once. One that runs is replaced only if no pod is ready, and all have run for a minute, by which time every token has been used. If a new pod never starts, the job waits, and leaves the trustee alone.

Under Kubernetes 1.34's own controllers, the job then deleted pod 0 again and again, as it kept coming back with the old revision. A StatefulSet whose strategy has no `rollingUpdate` part does that for the lower pods. `partition: 0` mended that, and `OnDelete` does not have the flaw. No stand-in would have shown this.

It stays an ordinary resource, since under `--wait` a hook after the upgrade runs only once the pods are ready. Every revision renders it, under a name that changes with the revision and with the pods' template.
