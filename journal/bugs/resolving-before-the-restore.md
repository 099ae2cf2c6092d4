# A cluster that awaits its restore says that a commit wrote nothing

Reports: S7. Harm: wrong answer. State: fixed.

**How it showed.** A cluster made with `--for-restore` resolved an id as `NothingWritten`. After the restore its write was there.

**Cause.** Ids were fenced whatever the phase, and the start time that tells old ids from new ones was still 0.

**Fix.** A fence fails as unavailable unless the directory that answers it is serving.

**Cost.** None.

**Test.** `BackupTest.aClusterThatAwaitsItsRestoreResolvesNothingAndAfterItKnowsThatLaterIdsAreNotItsOwn`, which failed before the fix. The first reproduction now passes.
