# A group of three stops if one server is down and a second restarts

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** One of three servers was down, and a second restarted with its disk intact. A majority was running, and every call was refused until the first was back. Nothing was lost.

**Cause.** A replica that starts [does not vote](../../docs/replication.md#replicas-that-come-back) until a majority of the others has admitted it, or all voters agree.

**After a crash it is a limit of any design.** Let A run on, B restart and C be down. In one history, B and C confirm a commit that A has not heard of, C goes down, and B's volume is rolled back to just before that commit. In another there is no such commit, and B merely loses power.
A and B hold the same bytes in both, and get the same messages. If they serve in the second, they serve in the first, without a confirmed commit. So after a crash, no rule can keep both this promise and the stronger one that an old disk loses nothing.
[Witnesses](../../docs/disk-format.md#witnesses) do not close the gap, as A may have been cut off from the commit and from the news of it alike.

**Fix.** A [planned restart](../decisions/replication/planned-restarts.md) now goes on, and a lost store's replicas move to a spare after three minutes, so that the next crash finds three voters again. The crash within that time is listed among the design's limits.

**Test.** `RestartBesideALostServerTest` has a story for each of the three. `PlannedRestartTest` tries old, copied and reused disks.
