# A cluster that awaits its restore says that a commit wrote nothing

Reports: S7. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** A cluster made with `--for-restore` resolved an id as `NothingWritten`. After the restore its write was there.

**Cause.** Ids were fenced whatever the phase, and the start time that tells old ids from new ones was still 0.

**Fix.** A fence fails as unavailable unless the directory that answers it is serving. A cluster that was made without `--for-restore` takes no backup once it has fenced an id.

**Cost.** Such a cluster must be made anew for the restore, as one with a share must.

**Test.** `BackupTest.aClusterThatAwaitsItsRestoreResolvesNothingAndAfterItKnowsThatLaterIdsAreNotItsOwn`, which failed before the fix. The first reproduction now passes.

**Review.** A second person broke the first fix with a cluster that was made without `--for-restore`, which serves until its restore begins. It said that an id had written nothing, and then took a backup. It now refuses the backup. `BackupTest.aClusterThatHasSaidThatAnIdWroteNothingTakesNoBackup` failed before.
