# Nothing commits after a keeper has restarted beside a lost group that had two

Reports: none. Harm: broken promise. State: open.

**Found by** a tester who read the change to five keepers, before any release had it.

**How it showed.** Nine stores hold three groups, so two of the groups have two keepers each. All stores of one such group fail, and the others go on with three keepers. One of those three then restarts, with a sound disk. Nothing commits again until a store of the lost group returns, though six of the nine stores run. With all nine as keepers, as in 0.5.0, the cluster goes on.

The same follows a power cut of all nine, if one keeper stays down. Its group then stays down too, and two of the four other keepers may be on old disks. It also follows if two keepers restart together beside a lost group that had one.

**Cause.** A keeper that starts cannot hear the lost group's highest time, so it must learn from the other keepers. Its own disk may be an old one, and it and the two missing keepers may have been the majority of a round. So it may not count. Nor can the keepers change, as that needs a leader in every group.

**Why it is open.** If it counted, one old disk could put a commit below a confirmed one. No choice of five or seven avoids it, as three groups then have one with too many. More keepers cost every leader a packet each for every round.

**What is left to try.** A keeper that is stopped on purpose could leave a token with another, as [a voter does](../../docs/replication.md#planned-restarts). That would prove its disk, and leave only crashes.

**Test.** `KeepersTest.oneRestartsBesideALostGroupThatHadTwo` is expected to fail. `oneRestartsBesideALostGroup` passes with one lost keeper, and with nine keepers. `aColdStartWithoutOneOfFiveKeepersCommitsNothingUntilItsGroupIsBack` demands the stop after a power cut, and the recovery.

**For users.** While a group is lost together with two of the five time keepers, a restart of a third stops all commits until one of the two is back. So does a power cut of all stores, until every keeper or every group is back. As many keepers as stores, set beforehand with `hawser keepers`, prevent both.
