# A watcher that had been frozen was not told of eight commits

Reports: none. Harm: wrong answer. State: not reproduced.

**Found by** `AuditTest`, in one run of commit 5d02210b7. The machine was overloaded, as a second full run of the tests had only just been ended.

**For users.** In one audit, a Java watcher whose process had been frozen for some seconds was told neither of eight commits nor of a catch-up. The cause is not known, and may lie in the audit's judge.

**How it showed.** The audit emptied the disks, made the client `c1` deaf, and then froze it. The judge reported `WATCHED_COMMITS` as broken 8 times in 15,606 told commits, and no other promise. It printed four of them. Each says that `c1` had not heard, by the cluster time 39,693,798, of another process's `VISIT` to share 113, committed between 33,434,545 and 33,835,569. The record was in a temporary folder, and is gone.

**Leads.** A `VISIT` works in a share that the audit deletes under it. The judge's `keptUpWithDeletions` decides whether a watcher is owed the last commits of a deleted share, so begin there, with a share that is deleted while its watcher is frozen. Since 0.5.0, the code of frames has changed by the removal of `WideDoubts`, and that of watchers by five lines in `Recording`. We do not know whether 0.5.0 has the flaw.

**Test.** `AuditTest` is unchanged, and passed in the earlier full runs.
