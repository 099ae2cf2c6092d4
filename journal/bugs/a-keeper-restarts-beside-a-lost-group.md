# Nothing commits after a keeper has restarted beside a lost group that had two

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who read the change to five keepers, before any release had it.

**How it showed.** Nine stores hold three groups, so two of the groups have two keepers each. All stores of one such group fail, and the others go on with three keepers. One of those three then restarts, with a sound disk. Nothing commits again until a store of the lost group returns, though six of the nine stores run. With all nine as keepers, as in 0.5.0, the cluster goes on.

The same follows a power cut of all nine, if one keeper stays down. Its group then stays down too, and two of the four other keepers may be on old disks. It also follows if two keepers restart together beside a lost group that had one.

**Cause.** A keeper that starts cannot hear the lost group's highest time, so it must learn from the other keepers. Its own disk may be an old one, and it and the two missing keepers may have been the majority of a round. So it may not count. Nor can the keepers change, as that needs a leader in every group.

**Fix.** Up to twelve stores are all keepers, and a larger cluster takes [all stores of four groups](../decisions/cluster/leaders-rounds.md#whole-groups-as-keepers). An operator who asks for fewer than twelve still gets the stop, and the command says so.

**Test.** `KeepersTest.someRestartBesideALostGroup` and `aColdStartWithoutSomeServesTheOtherGroupsInOrder`, with nine to fifteen stores, and `HalfOfTheStoresTest.aColdStartWithoutOneStoreServesTheOtherGroup`.
