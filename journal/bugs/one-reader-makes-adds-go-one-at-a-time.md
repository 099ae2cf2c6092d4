# After one read of a busy counter, its adds went one at a time

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester who recorded requests, as a lead. The simulation then showed it.

**How it showed.** Sixteen processes added to a counter in each of two groups, 250 times a second in all, and each commit took 35 ms. After one transaction had read the counters, only 35 committed in a second, and the rest ran out of time. That lasted as long as the load did. 0.4.0 does the same.

**Cause.** The reader's turn made some adds lose. A loser's turn also claimed a read of the key, so that other adds could not keep it out near a bound. Such turns exclude each other and every new add, which then lost and asked for the same.

Two guesses were wrong. Letting Java's adds skip their process's lines changed nothing, and neither did letting more tickets wait abreast at the leader.

**Fix.** In both clients, a call that only adds or appends at the key first asks for a turn that it can share. It claims the read only once it has lost in such a turn. In TypeScript, where a loser keeps its place in line until its end, such a call takes none. With a twentieth of the calls reading, the adds then take 47 ms.

**Cost.** An add that is crowded out near a bound takes one more attempt. Clients of 0.4.0 behave as before.

**Test.** `CommutingAcrossSharesTest.aReaderDoesNotMakeAddsGoOneAtATimeFromThenOn` fails without the fix, and so does `commuting.test.ts`.
