# A forced directory forgets a drain, and sound groups stay stopped

Reports: none. Harm: lost data. State: partly fixed.

**Found by** a tester of forces.

**How it showed.** With one replica, a drain had moved group 3 to server 2. The directory was forced from a copy that lacked the drain, while the other stores were off. Server 2 then stopped for good, with groups 2 and 3.
`status` advised emptying it. After that, and the force that `status` named next, one share was gone and another opened empty.

**Cause.** A store stops as a whole if lost versions have moved its replicas. The forced directory is told where shares have gone, but not where groups have.

**Fix.** `status` names the groups of which that store may have the only copy, and advises emptying it only if they all have leaders. The guide says to have all sound servers running during the force, and then nothing is lost.
That is only a warning: the groups still do not come back. For that the store would have to tell the forced directory of its groups' voters, as leaders do of [moves](a-forced-directory-forgets-a-move.md). That has not been tried.

**Cost.** None.

**Test.** `LostDrainTest.statusWarnsAgainstEmptyingTheStoreThatHasStopped`, which failed before. `theGroupsWhoseDisksAreSoundGoOn` is expected to fail.

**For users.** If the directory is forced while a store is off, and loses a move of that store's replicas, the store stops for good, and groups that cannot do without it need a backup; so have every sound server running when you force group 0.
