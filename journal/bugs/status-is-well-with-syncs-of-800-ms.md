# The status says that all is well of a disk whose syncs take 0.8 s

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the limits, in the fix for [a slow disk](status-is-well-with-a-slow-disk.md).

**How it showed.** Three stores had three groups, and each sync of one took 0.8 s. All probes passed. While another store restarted, 93 of 322 calls were refused, and 51 of 328 in a second run. With 0.5 s none failed, and with 1.5 s the disk was named.

**Cause.** The threshold came from the deadline of one commit in one group, at six syncs. But a gateway refuses calls much sooner, once a group has left it unanswered for 2 s. We reason that its question waits for up to four syncs: the batch under way and its own each wait for another group's sync and for their own. That fits the tester's numbers, and was not traced.

The chart's probe had a second hole. It excused the slow disk of any server that leads a group, so that it passes somewhere if all disks are slow. With several groups every store leads one, and so none was ever named there.

**Fix.** The threshold is now a quarter of the time after which a gateway refuses. Syncs of 0.6 s are always named, and those under 0.5 s never.
A server with a slow disk tells the others that it is fit to lead no data group. The probe excuses a slow leader only if none of its followers is fit.

We did not build a measure of how long each follower takes to confirm. It would need a threshold just the same, and would also grow with the load.

| Syncs of one store, on real servers with the old threshold | Calls over three groups while another store restarts | The longest |
|---|---|---|
| 0.4 s | all 70 commit | 6.0 s |
| 0.6 s | all 48 commit | 6.4 s |
| 0.8 s | all 72 commit, unlike in the tester's runs | 8.1 s |

So the disks that still pass failed no call in any run. A sweep in the simulation showed nothing, as its syncs take no time and only the loop can be stalled.

**Cost.** A disk whose syncs keep taking 0.6 s holds up a rolling restart. A slow store is handed no lead and feeds no gateway as a follower. If all disks are slow, a leader that stops leaves its group to an election.

**Test.** `AllIsWellTest.aDiskWhoseSyncsTakeLessThanASecondIsNamedToo` failed before the fix, and the test above it now runs from 0.6 s. `SlowDisksOfLeadersTest.aSlowStoreFailsItsProbeThoughItLeadsAGroup` fails with the old excuse. On real servers with three groups, `status` and `/ready` now name syncs of 0.8 s.
