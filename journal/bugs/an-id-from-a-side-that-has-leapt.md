# After a leap of time in a split, a new commit resolves as expired, or as another cluster's

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fix for [time that stands still](time-stands-still-while-a-side-is-down.md).

**How it showed.** The stores were split, and one restarted with its time of day two hours ahead. A commit on its side was resolved on the other. That threw "born in this cluster's future", or in a [restored cluster](resolving-after-going-back-two-restores.md) answered *expired*.

**Cause.** A gateway believed that it knew the cluster's time if it had heard each store at any time since its own start.

**Fix.** It must be hearing every store now. Otherwise the answer is *unknown*.

**Cost.** While a store is down, a mistyped id, or one from the future of a restored cluster, resolves as *unknown*.

**Test.** `HalfOfTheStoresTest.anIdFromASideThatHasLeaptIsUnknownOnTheOtherUntilTheSplitEnds`, which failed before the fix.

**Review.** A tester reran both cases on real processes, once each: the id was unknown in the split and committed after it. In a restored cluster, 420 resolves through a store and a pure gateway, while the split ended in one direction, the other, or both, gave only unknown or committed. With every store up, an id from the future was still expired. Nothing was found.
