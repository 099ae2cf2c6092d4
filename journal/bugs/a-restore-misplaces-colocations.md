# A restore fails or overfills a group, because of colocations

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester, who read how a restore places shares. No release had it.

**How it showed.** One backup could not be restored at all: "this index needs its shares in group 1, but the unique index 'cold' may cover some too, and needs them in group 2". It had a colocation, a unique index without shares, and an overlapping one with shares.
In another, two large ports landed in one group and two tiny ones in the other, so a backup that had fitted its servers might not fit the same ones again.

**Cause.** The restore relied on a unique index without shares settling in group 1, but that now settles with its colocation. And it planned single shares, and then dropped the moves of the colocated ones, which left the colocations dealt out by their number.

**Fix.** An index without shares is ordered after one that it overlaps, and so follows that. Overlapping indexes are therefore no longer tied to group 1. A colocation is one unit of the plan, and its shares are created once it has its group.

**Cost.** A restored cluster may list such indexes in another order.

**Test.** `BackupTest.aUniqueIndexWithoutSharesIsRestoredBesideOneThatOverlapsItInAColocation` and `aRestoreSpreadsColocationsByTheirSizes`.
