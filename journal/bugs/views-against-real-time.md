# Views show a later commit without an earlier one that had returned

Reports: K10 P6. Harm: wrong answer. State: open.

**How it showed.** One process took a container out of the yard. When that call had returned, another put it on a ship, whose group had a hot key. Of a console's 207 snapshots, 56 had a container in both places.

**Cause.** Views are prefixes of the order of commit times, and two commits with nothing in common can get times against their order in real time. A hot group stamps up to 30 ms in the past, and headroom and clocks do the same on a smaller scale.

**Fix.** Not tried yet. Either confirm a commit only once every group in reach has closed or pledged its time, or give each attempt a lower bound from a round that began after it arrived. Model it first.

**Cost.** None yet.

**Test.** `EffectBeforeCauseTest.noViewHasAContainerInBothPlaces` is expected to fail.

**For users.** If two different processes commit one after the other on shares of different groups, a snapshot may briefly show the second commit without the first. One transaction is always seen whole.
