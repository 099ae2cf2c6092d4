# Quick overlapping writes were refused as too slow

Reports: three testers. Harm: broken promise. State: fixed.

**Found by** the testers of the work on speed and of the chains of writes.

**How it showed.** Two recorded upgrades from 0.6.0 refused 2 and 5 calls of the new clients, and none of the old. Four of those [waited for a hot key](a-quick-call-that-waits-for-a-hot-key-is-refused-as-too-slow.md). Three were TypeScript's, in open shares of three groups, after 0.8 to 2.7 s. One Java call was refused with no fault, after 307 ms, and two more at a frozen leader. Once, on a starved machine, Java refused 844 of 3,000 blind puts.

**Cause.** We had guessed at doubts, but a doubt shows only after two seconds, and was the rarest of four causes. A generated test found the first two, in 15 of 100 seeds.

1. A rerun that picked other elements of a list was ordered at those, since the whole list counted as one entry. It was refused if a later call had named one. That needs no fault, and all three such refusals in a new recorded run had this form.
2. A link whose rerun wrote something else got new seats, and forgot that only links had passed it. A failover denies a whole chain, so many calls were refused at once.
3. Later calls gave up on an earlier one after 250 to 500 ms, though it waited for a doubt, for the check of an exception, for its id or, in TypeScript, for a turn. In Java a pause of the process counted too.
4. A Java body waits for a fetch on its own thread for up to 250 ms, and that counted as its time. The simulation's threads never block, so only a recorded run after the first three fixes showed it, in four refusals.

**Fix.** Each element of a list counts as an entry, which a rerun may pick. A call keeps its standing as a link wherever it keeps a seat that commutes with nothing. And a call waits for an earlier one's first run, whatever that waits for, for half of the time that it has left. It passes sooner only a slow body or an outage: a doubt that is 6.5 s old, or a fetch or an id that takes over 3 s. TypeScript still judges a fetch by asking its leader. A body's time is counted in sweeps, and without its fetches.

**Cost.** In the first seconds of an outage, and behind a call that queues for a hot key in a share that is not open, other writes can wait 5 s, where they waited 0.25 to 3 s. Behind an old doubt they no longer wait. A call with a short deadline no longer spends all of it on that wait. A thread that gets no processor for 250 ms, while the connection's own does, cannot be told from a slow body.

**Test.** `QuickCallsTest`, four new tests in `WriteOrderTest`, "nor in a slow failover" in `lost-group.test.ts`, and "a rerun that picks another element" in `write-order.test.ts`. All failed without the fix.
