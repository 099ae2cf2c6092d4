# A rollback to an older release's chart can stop a ready server while another is down

Reports: issue 78. Harm: broken promise. State: open, without a test.

**Found by** the tester of public reports.

**How it showed.** An upgrade from 0.5.0 had replaced one pod, when another failed. `helm rollback` stopped the new pod at once, which left one of three.

**Cause.** A rollback applies the stored manifests and hooks of the earlier revision. Those of 0.5.0 have no check, and give the restarts back to Kubernetes. Those of 0.6.0 have the check, whose refusal [leaves Helm pending](a-refused-rollback-blocks-every-later-upgrade.md).

**What we tried.** Nothing of the newer chart is left once the rollback has begun, except in the running pods. A `preStop` hook there could only delay the stop. An admission policy would need rights on the whole of Kubernetes. Between revisions of 0.7.0 and later, a rollback waits for the pod that is down. A test would have to run the old charts.

**For users.** `helm rollback` to a revision from before 0.7.0 is safe only while all pods are ready.
