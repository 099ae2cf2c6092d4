# Three of five time keepers on old disks put a commit below a confirmed one

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester who read the change to five keepers, before any release had it. It was first written down as an exception to row 10, and played only later.

**How it showed.** Nine stores hold three groups. One group and a keeper of each other group are cut off, and confirm a commit at 64 s of cluster time. After a power cut, those three keepers start on old disks, one in each group, and the rest of that group stays down. A commit in another group then got the time 14 s.

**Cause.** A starting keeper allowed for bad disks under only two of the five. 0.5.0 allows for a minority of each group, which is three here.

**Fix.** That cap is gone, for any number of keepers. [Keepers that are whole groups](../decisions/cluster/leaders-rounds.md#whole-groups-as-keepers) keep the cluster from stopping for it.

**Test.** `KeepersTest.oldDisksUnderAllThatWereToldATimeLetNoLaterCommitGetAnEarlierOne`, which trap 312 fails, and the fault `ONLY_A_MINORITY_IS_OLD` of `starting-keepers.pml`.
