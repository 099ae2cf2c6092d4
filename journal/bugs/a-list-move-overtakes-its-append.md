# A move in a list overtook the call that added or moved its element

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the Java client.

**How it showed.** `append` and then `moveBefore` both committed, and the element stayed last in up to 135 of 2,000 rounds. Of two moves, the first could win.

**Cause.** Writes that change an order had no place in any line.

**Fix.** In both clients the order of a list counts as one entry, at which only appends and removals pass each other.

**Cost.** One thread's moves in one list take a round trip each.

**Test.** `OverlappingWritesTest` and `overlapping-writes.test.ts`.
