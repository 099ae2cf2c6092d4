# A stale read is reported as a failed guard

Reports: C1 P3. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the Java client, and by the independent checker of the promises.

**How it showed.** A body read in one group which slot to update in another. When the box had just moved, it was aborted as `GUARD_FAILED`, though the guard holds in every serial order. That needed no fault if the group of the read voted last.

**Cause.** The gateway passed a guard's no on unless another group reported a conflict. A group that had given up, or was silent, had never looked at its reads. Bounds, `OBJECT_TOO_LARGE`, `TOO_MUCH_WORK` and `CLUSTER_FULL` went the same way.

**Fix.** Such a no is true if all reads were current when it was given. It is passed on at once if every other group has voted yes, as their marks stay until the first no. Otherwise the gateway sends each group with reads a `Recheck`, which is validated like an attempt that only reads, after the no. A stale read, or 2 s of silence, has the body run again. Two noes of this kind do not vouch for each other, as a commit can lie between them. `TOO_MUCH_WORK` is found before the reads are looked at, so its own group is rechecked too.
A stale read could also lead a body to a share that had been deleted, or in Java closed. Both clients now run a body that has read a share which is still open once more, and what it then throws is checked like any exception. That holds whether the attempt was denied, refused or resolved.
A run that the client itself finds too large or invalid has its reads sent in its place, as one that threw, and is refused once they commit. Only a run whose reads alone are too many is refused unchecked.

**Cost.** Two new messages between servers. One more round for such a no, unless all other groups voted yes. While a group that was read is down, the call is refused, where it was aborted.
A run that has read something is refused as too large only after a round trip. A call that meets a deletion may take one more run. It is refused as `TOO_LATE` if there is no time for that, and aborted as `FENCED` if the library had to resolve an id that the application gave it.

**Test.** `FinalNoTest`, whose two stories with a stale read failed before the fix, and three new cases in `CommitsTest`. The simulation's `Model.rejected` now demands fresh reads of an abort. With that alone, 7 of the seeds 1 to 300 failed, and with the fix none. On real processes, with 29 pauses of a leader, 7,750 calls committed and none was aborted.

**Review.** A second person read the recheck against repeated noes, two noes, withdrawals and the witness, and found nothing. A guard that truly fails beside a hot key may end as a conflict, which is true too. They found the sibling with a deleted share. `FinalNoTest.aBodyThatAStaleReadHasLedToADeletedShareRunsAgain` was its expected failure, and `StaleJudgementTest` and `deleted-share.test.ts` have the other ways to it.

A third person read the reruns after a deletion in both clients, against `Attempts.abandon()`, late verdicts during a resolve, and the gateway's refusals, and found no way to commit twice or to deny a commit.
They found that a stale read could still have a body refused as `TOO_LARGE` by its own client, though it fits in every serial order. That is mended (`StaleJudgementTest.aBodyThatAStaleReadHasMadeTooLargeRunsAgain` and its twin in `stale-copies.test.ts`, which both failed before).

Another person read the check of a run that is too large, in both clients, and found no way for its writes to be sent, or for it to be reported as committed.
