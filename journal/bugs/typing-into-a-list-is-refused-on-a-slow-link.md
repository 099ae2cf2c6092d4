# Inserts each after the one before formed no chain, so typing into a list was refused

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the chains of writes.

**How it showed.** Ten inserts a second each named the one before as its anchor, at a round trip of 200 ms. Of 250, 87 were refused. Release 0.6.0 committed all.

**Cause.** A call follows a link only if it becomes one too, and that was asked line by line. Here each line has just two seats, so the follower had nobody behind it there. It had in its other line.

**Fix.** A call may follow wherever it suits a chain, if it leads in any line. That was already the test of whether it is sent as a link, and a link names the one before it in every line. So the argument for the order is unchanged. Both clients do this.

**Cost.** One more pass over the seats of a call that follows. In the tester's case all commit, in 0.3 to 0.5 s.

**Test.** `TypedTextTest.andOneInWhichOnlyNeighboursWriteTheSame`, and "inserts that each follow the one before go together" in `overlapping-writes.test.ts`. Both failed without the fix.
