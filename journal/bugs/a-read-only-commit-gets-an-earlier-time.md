# A commit that only reads gets an earlier time than one that returned before it began

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of a Java service.

**How it showed.** One connection committed a write. Another then read a different share, and got the earlier time in 99 of 100 pairs.

**Cause.** `Voter.onReadOnly` answered with the time of the attempt's snapshot.

**Fix.** An attempt that only reads waits for a time round, as any other does. The gateway names the next time in its `Check`. Each group stamps the batch that proves its lead with that time or a later one, and then validates. Reads that are current then hold from the snapshot through that time, so the group votes with it. A group that votes alone also goes beyond its own last time. At first it did so only without rounds, and a harsh seed found a read that had too early a time.

- Groups cannot vote with their own last times. The gateway takes the highest, at which the reads in another group may no longer hold. For the same reason it ignores a late yes that names another time.
- A group turns back a check whose round was in an older set of stores.
- The gateway hurries a frame for the new time.

**Cost.** With several groups, a read takes a time round before it and one after it. It returns once the view has its time, so it waits for the groups of all its process's open shares, as a write does. `Check` has a new form in version 9 of the cluster's format, and until the switch a read commits at its snapshot. A body that touches nothing asks no server, and still has its snapshot's time.

**Test.** `TimeOfAReadTest` failed before the fix. The simulation's model now demands the order of times of all commits, and replays reads at their commit's time.
