# A hung disk raises the term until the group counts as forced

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of forces.

**How it showed.** A group had started from old volumes. One store was then down, and a second one's disk hung for what would be 46 minutes. The third stood for election again and again, and its term rose by a thousand. The witness then took that for a force, and did not stop the group.

**Cause.** The library's candidate stands again without a poll, so one that is left alone raises its term for ever, with or without a hung disk. And a poll is granted without the disk, while a vote is not. A gap of a thousand terms is taken for a force.

**Fix.** After four lost elections in a row a candidate must win a poll before each further one. A replica grants no poll while a vote of its own waits for its disk. So an outage costs a few terms, however long it lasts.
The gap is still the only sign of a force. A thousand elections in a row that are each lost after a won poll would still pass for one. A disk that needs many seconds for every sync, for hours, might cause those. That was not tried.

**Cost.** An election that needs such a replica waits for its disk before the poll, where it used to wait after it. From the fifth on, each election takes a round trip longer.

**Test.** `VoteDurabilityTest.theTermDoesNotRiseWhileADiskHangs`, which reached term 48 in two minutes before the fix, and still did with the rule for polls alone. `norDoesItWhileACandidateIsLeftAlone` has no hung disk.

**Review.** A tester repeated the first case on real servers. With hurried clocks the disk hung for over 50 minutes, the term went from 4 to 9, and the witness then stopped the group.
Eight more outages of 15 s began during an election. The disk recovered or was slow, its server died, the old leader returned, the link was cut, or two servers restarted. Each cost at most six terms and lost no commit.
Every group had a leader within 1.2 s of the end, or 8 s with the restarts. Five voters, and a force during such an outage, were not tried.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
