# A backup makes the cluster refuse commits

Reports: S6. Harm: broken promise. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** A backup's copies took over half the heap of its gateway, and all growth in the cluster was refused meanwhile.

**Cause.** Those copies counted as the gateway's data.

**Fix.** A copy that no application's session holds does not count towards a full cluster. It still counts towards the gateway's own limit on copies.

**Cost.** None.

**Test.** `CopiesForABackupTest`, whose operator's case failed before the fix. The first reproduction, on real servers, now had 84 commits and no refusal during the backup. Its store needed a larger heap to start from a clean status, as more now counts as data.

**Review.** A second person broke the first fix. A copy that an application had opened even once counted for as long as the backup kept it, so a job that went through the shares beside a backup still made the cluster full. Now only the present holders count. `CopiesForABackupTest.aCopyThatAnApplicationHasClosedAgainIsTheBackupsAlone` failed before.

A third person read the count of applications' holds, and found that it stays right through a move, a change of rights and a second open.
