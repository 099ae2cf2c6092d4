# A backlog of inserts or moves in a list was refused

Reports: a tester. Harm: broken promise. State: partly fixed.

**Found by** the tester of the new order of writes.

**For users.** Overlapping puts and updates of one entry in turn take a round trip each, so a backlog that outlasts its deadline is refused as unavailable and is better sent as one transaction.

**How it showed.** Of 300 inserts with anchors of their own, or moves after one anchor, started at once at a round trip of 50 ms, half were refused after 10 s. Release 0.6.0 took 0.3 s.

**Cause.** The order of a list counted as one entry, so each took a round trip.

**Fix.** A change is ordered by its element and by its anchor or end. Two that share neither leave the same list in either order, even if they fill the same gap from its two sides.

Inserts and moves at one anchor do not commute, and only 167 of 300 committed. They now [form chains](keystrokes-under-a-lease-are-refused-on-a-slow-link.md).

**What is left.** Updates commute with each other at their entry, so a put behind them would have to name them all. It waits instead. Calls that run out of time are refused as `UNAVAILABLE`, where `OVERLOADED` would be apter.

**Test.** `TypedTextTest.aBacklogOfWritesThatCommuteGoesTogether`, and its like in `write-order.test.ts`. The generated tests now move five elements, before and after their anchors. `TypedTextTest.soDoesOneOfMovesAfterOneAnchor` failed before the chains, and `andOneOfPutsAndUpdatesInTurn` is expected to fail.
