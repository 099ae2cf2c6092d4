# A stale read is reported as a failed guard

Reports: C1 P3. Harm: wrong answer. State: fixed.

**How it showed.** A body read in one group which slot to update in another. When the box had just moved, it was aborted as `GUARD_FAILED`, though the guard holds in every serial order. That needed no fault if the group of the read voted last.

**Cause.** The gateway passed a guard's no on unless another group reported a conflict. A group that had given up, or was silent, had never looked at its reads. Bounds, `OBJECT_TOO_LARGE`, `TOO_MUCH_WORK` and `CLUSTER_FULL` went the same way.

**Fix.** Such a no is true if all reads were current when it was given. It is passed on at once if every other group has voted yes, as their marks stay until the first no. Otherwise the gateway sends each group with reads a `Recheck`, which is validated like an attempt that only reads, after the no. A stale read, or 2 s of silence, has the body run again. Two noes of this kind do not vouch for each other, as a commit can lie between them. `TOO_MUCH_WORK` is found before the reads are looked at, so its own group is rechecked too.
A stale read could also lead a body to a share that had been deleted, or in Java closed. Both clients now run a body that has read a share which is still open once more, and what it then throws is checked like any exception. That holds whether the attempt was denied, refused or resolved.
The other endings that rest on unchecked reads are refusals, such as the client's own `TOO_LARGE`. They say only that this run was not applied, and have been left.

**Cost.** Two new messages between servers. One more round for such a no, unless all other groups voted yes. While a group that was read is down, the call is refused, where it was aborted.
A call that meets a deletion may take one more run. It is refused as `TOO_LATE` if there is no time for that, and aborted as `FENCED` if the library had to resolve an id that the application gave it.

**Test.** `FinalNoTest`, whose two stories with a stale read failed before the fix, and three new cases in `CommitsTest`. The simulation's `Model.rejected` now demands fresh reads of an abort. With that alone, 7 of the seeds 1 to 300 failed, and with the fix none. On real processes, with 29 pauses of a leader, 7,750 calls committed and none was aborted.

**Review.** A second person read the recheck against repeated noes, two noes, withdrawals and the witness, and found nothing. A guard that truly fails beside a hot key may end as a conflict, which is true too. They found the sibling with a deleted share. `FinalNoTest.aBodyThatAStaleReadHasLedToADeletedShareRunsAgain` was its expected failure, and `StaleJudgementTest` and `deleted-share.test.ts` have the other ways to it.
