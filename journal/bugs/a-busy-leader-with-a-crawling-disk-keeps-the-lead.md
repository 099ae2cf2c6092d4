# A busy leader whose disk crawled kept the lead, and half a million calls failed

Reports: none. Harm: broken promise. State: fixed.

**Found by** [a run of the full port](../runs/0.7.0/faults-at-full-size.md) with five replicas.

**How it showed.** The leader's disk was held to 20 operations a second for 15 s, so that a sync took about a second. The group made a third of its 60,000 commits a second, and about 500,000 calls failed. The manual says that a group goes on without a disk that crawls.

**Cause.** The followers commit without the leader's disk, but only a window of 8 MB ahead of it. A leader handed over only if one sync took over 2.25 s. With quicker ones it stayed, and passed one window for each sync. At a light load the window never fills, so no test had seen it.

**Fix.** A leader counts the time in which its window is full though all of it is committed. The group then waits for that disk and for nothing else, so no speeds need comparing. Once that outweighs the other time by 0.9 s, the leader hands over, and is not handed the lead back for a minute. Disks that are all slow cause no move, since the followers then do not finish the window first.

**Cost.** One sync of over 1.3 s at full load now moves the lead, where it took 2.25 s. On one busy machine, `moves` ran while the leader's syncs took a second for 15 s. It made 0 to 21 thousand commits a second before, and failed 2,914 calls. Now the lead moved after 1.7 s, and none failed. At full size the same fault then failed at most 2 calls, and the ordinary ones were normal after 7 s. All are single runs.

**Test.** `LeadingTest.aBusyLeaderWithACrawlingDiskHandsOverAndRests` failed before. `aBusyLeaderStaysUnlessItsDiskAloneHoldsUpTheGroup` guards the other side.
