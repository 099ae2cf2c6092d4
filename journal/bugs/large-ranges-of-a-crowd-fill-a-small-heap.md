# Large ranges of a crowd fill a small heap

Reports: none. Harm: crash. State: fixed.

**Found by** CI, in `EveryRequestInACrowdTest`.

**How it showed.** A gateway of 256 MB ran out of memory in one of seven runs of CI and one of four of ours, when 40 sessions each narrowed four shares to 2 MB of ranges. We first suspected the followers' shadow and the longer log, but a gateway without a store has neither.

**Cause.** A dump had 87 MB of ranges, 48 MB of folds for frames of a share that an earlier row had filled, 30 MB of arriving messages and 22 MB of copies. Each was within its budget. But the ranges could take all the room for open shares, and the frames were promised the same free heap. It is one case of [all budgets at once](all-budgets-at-once-exceed-a-small-heap.md), and the code was as in 0.5.0.

**Fix.** A session works without its ranges, so they are kept only within a quarter of the room for open shares. The slow frames get only what open shares and ranges leave.

**Cost.** A gateway of 256 MB keeps about 29 MB of ranges, and sends further shares whole. A session's first few ranges are not counted, as before.

**Test.** `NarrowingsTest` holds the limit of the ranges. The frames' smaller room has no test of its own. `EveryRequestInACrowdTest` is unchanged.
