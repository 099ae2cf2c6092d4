# A secured cluster denies an application its own id from before a restore

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** While a new cluster awaited its restore, `resolve` of the caller's own old id threw `AccessDeniedException`, where *unknown* is promised. After going back to an older backup it did so for ever, where *expired* is promised. Admins got the right answers.

**Cause.** An identity has another number in each cluster. The gateway excused a foreign number only for an id that was born before the restored cluster's first time.

**Fix.** Until a restore has finished, an id with another number gets *unknown*. After it, every such id gets *expired*, whatever its birth, since the times of two restored clusters can overlap. Nothing is fenced or looked up for it.

**Cost.** A restored cluster answers *expired*, and not "access denied", to one who resolves the id of another identity.

**Test.** `AccessTest.anIdOfAReplacedClusterHasExpiredAlsoIfItIsYoungerThanTheBackup` and `anIdOfAnotherOwnerMustWaitForTheRestore`, which failed before.

**Review.** A tester reran the first case on a real secured server with the Java client: *unknown* while the restore was awaited, and *expired* after it and after going back to an older backup. A second identity then resolved a transaction's id before and after its commit. It was denied on a cluster that had never been restored, and told *expired* on a restored one, also after a restart. The transaction committed each time, and its owner got the true answer. Nothing was found.
