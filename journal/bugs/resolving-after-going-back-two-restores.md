# After going back to an older backup, resolving an id of the replaced cluster throws

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A cluster that was two restores away from a backup was replaced by a restore of that backup. Resolving its ids threw "born in this cluster's future", where *expired* is promised.

**Cause.** Each restore starts 30 days above its backup's time, so the replaced cluster's time was 30 days ahead of the new one's.

**Fix.** A restored cluster takes an id from its future for one of a cluster that it has replaced, and answers *expired*. That needs no clock to be right.
Should its time reach that birth one day, the answer is *nothing written* for as long as outcomes are kept. That is true as well, since the backup is older than the id.

**Cost.** A restored cluster no longer tells its caller that a mistyped id is one.

**Test.** `BackupTest.afterGoingBackToAnOlderBackupTheIdsOfTheReplacedClusterHaveExpired`, which failed before the fix.

**Review.** A tester repeated the case on real servers, and the ids of all three earlier clusters resolved as *expired*. A commit under the newest of such ids was refused, and the cluster's own id resolved as committed. The answer 30 days later was not tried.
