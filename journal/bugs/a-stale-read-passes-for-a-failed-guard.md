# A stale read is reported as a failed guard

Reports: C1 P3. Harm: wrong answer. State: partly fixed.

**How it showed.** A body read in one group which slot to update in another. When the box had just moved, it was aborted as `GUARD_FAILED`, though the guard holds in every serial order. That needed no fault if the group of the read voted last.

**Cause.** The gateway passed a guard's no on unless another group reported a conflict. A group that had given up, or was silent, had never looked at its reads. Bounds, `OBJECT_TOO_LARGE`, `TOO_MUCH_WORK` and `CLUSTER_FULL` went the same way.

**Fix.** Such a no is true if all reads were current when it was given. It is passed on at once if every other group has voted yes, as their marks stay until the first no. Otherwise the gateway sends each group with reads a `Recheck`, which is validated like an attempt that only reads, after the no. A stale read, or 2 s of silence, has the body run again. Two noes of this kind do not vouch for each other, as a commit can lie between them. `TOO_MUCH_WORK` is found before the reads are looked at, so its own group is rechecked too.

**Cost.** Two new messages between servers. One more round for such a no, unless all other groups voted yes. While a group that was read is down, the call is refused, where it was aborted.

**Test.** `FinalNoTest`, whose two stories with a stale read failed before the fix, and three new cases in `CommitsTest`. The simulation's `Model.rejected` now demands fresh reads of an abort. With that alone, 7 of the seeds 1 to 300 failed, and with the fix none. On real processes, with 29 pauses of a leader, 7,750 calls committed and none was aborted.

**Review.** A second person read the recheck against repeated noes, two noes, withdrawals and the witness, and found nothing. A guard that truly fails beside a hot key may end as a conflict, which is true too. One sibling is open: a body that a stale read has led to a share which has since been deleted throws `ShareDeletedException`, though a rerun would commit. It showed with the two shares in one group and in two. `FinalNoTest.aBodyThatAStaleReadHasLedToADeletedShareRunsAgain` is expected to fail. No fix has been tried. Next, let both clients run a body that read other shares once more when they have heard of the deletion, as what it then throws is checked like any exception.

**For users.** A transaction that chose a share by a stale read can throw `ShareDeletedException`, with nothing written, where running it again would have used another share.
