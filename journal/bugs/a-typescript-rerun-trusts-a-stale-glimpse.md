# A TypeScript transaction that ran again trusted its first glimpse, and stored a float over a decimal

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the fixes for [racing writes](a-blind-typescript-write-races-a-change-of-type.md) and [racing samples](a-racing-typescript-put-misses-the-first-entrys-type.md).

**How it showed.** A program wrote 0.25 blindly to a share that was not open. After its glimpse of the stored types, another program stored a decimal there. The first attempt lost on another key, and the second stored the float. In a share that was open in an empty range, no other conflict was needed.

**Cause.** A call kept its glimpses for all its runs, but each new run took a later snapshot. The leader compares types only for what is written after the snapshot, so nobody saw a change between the glimpse and that snapshot. In a share that was open in part, even the run that a glimpse had called for took a later snapshot.

**Fix.** Glimpses serve one snapshot (`Remotes.newDraft`). A run that continues after a glimpse keeps its snapshot, and any other looks afresh. So denials no longer need to drop samples.

A glimpse also names the snapshot's time, so that a leader whose clock is behind cannot commit below that time after it has answered. That case was found by reading, and was not shown on a cluster.

Java does not have the mistake. Its assumptions belong to the `Extracts` of one snapshot, and their checks name its time.

**Cost.** Each rerun that writes blindly to objects which are not open takes one more round trip, as in Java. At first that made such reruns overrun their turns, so they now ask for a turn that is a round trip longer. The longest turn still bounds this. A call that also reads a key which others write without pause passed with a round trip of 300 ms, but ended as a conflict with 400 ms. Before, it passed with 400 ms and failed with 500 ms.

**Test.** The five cases of "A run on a later snapshot does not trust an earlier glimpse" in `edits.test.ts` failed without the fix. "A glimpse waits until its group has reached the snapshot" is in `glimpses.test.ts`.
