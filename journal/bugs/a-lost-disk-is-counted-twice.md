# A store that has caught up is blamed again for the disk that it lost

Reports: none. Harm: hang. State: fixed.

**Found by** the simulation, in seed 6503161.

**How it showed.** After a loss of power, a store started first, on an old disk, and caught up. A second store then got an old disk, and the power failed again, all within a second. Both now counted as rolled back, so every group waited for `force-rejoin`. Nothing was lost.

**Cause.** A store saves the time at which it knew of its loss, and ignores [witnesses](../../docs/disk-format.md#witnesses) that have heard nothing since. It saved that at once, by the old disk's clock, which was before the witnesses last heard of the lost disk. Only the next save, up to a second later, put that right.

**Fix.** It saves again as soon as other servers have pulled its clock forward. A first try had the witnesses save at once instead, which does nothing for one that is off.

**Cost.** One more small write for each leap of the clock, in a run that began with a new disk or a loss.

**Test.** `DisksLostInTurnTest` failed before the fix. The seed passes, with the same faults.

**Review.** A tester ran four rounds on three real stores and a gateway. In each, all were killed, and one store started first on an old snapshot and caught up. Up to half a second after it was ready, it was twice only killed with the others, and was not blamed again. Twice its volume was copied at that moment, and put back after 20 more commits, and that was noticed. No commit was lost. The old code was not run, and real starts may be too slow to meet the bug itself.
Only read: the saved time is one that the store's clock has reached, and what it tells witnesses later bears a later time. So the fix hides no rollback, unless that clock goes back in a restart, and then only until another server has pulled it forward.
