# A group that was added amid faults stays stopped, with all its replicas up

Reports: none. Harm: hang. State: open.

**How it showed.** In the harsh seed 1029000919, groups were added while servers were suspended and one lost its disk. After the healing, group 3 had no leader for a minute, although all its replicas were up.

**Cause.** Not traced yet. Begin with the rules for [founders](a-late-founder-counts-as-a-lost-disk.md), and check that the simulation has not damaged more disks than a group may lose.

**Fix.** Not tried yet.

**Cost.** None yet.

**Test.** `SeedsTest.aGroupThatIsAddedAmidFaultsServesOnceAllItsReplicasAreUp` is that seed, and is expected to fail. A change to any message may deal it another story.

**For users.** A group that is added while servers are failing may stay without a leader after they are back.
