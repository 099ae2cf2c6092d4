# A founder that comes late to its group counts as a lost disk

Reports: found while checking the fixes for K6 and R3. Harm: hang. State: fixed.

**Found by** somebody who checked the fixes for K6 and R3.

**How it showed.** A majority of its founders had started an added group. The last founder came later, and before it had caught up, one other server lost its disk. The group stayed stopped, as if most of its disks were lost.

**Cause.** An empty replica of a group that has had a leader counts as incomplete. That was exact while a group started only with all its founders.

**Fix.** The directory keeps a founder as unstarted after the group has settled. A run that it confirms to be the first has lost nothing, so it is not incomplete. It rejoins like any other, and does not vote as a founder once the group has had a leader.

**Cost.** None. A founder that restarted before it had seen a term still counted as incomplete, which [has been fixed since](an-added-group-stays-stopped.md).

**Test.** `LateFounderTest`, which failed before the fix.

**Review.** A second person read the change, and found no fault. The harsh seeds 1000001072 and 1000001083, in which an added group had got no leader, pass.
