# A slow leader of another group, or a recovery, ends the refusal of an ambiguous moment

Reports: a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal. Harm: wrong answer. State: partly fixed.

**For users.** If a clock over 10 s behind stamped a share's last commits, a slow leader elsewhere or a recovery can give `snapshotAt` later commits.

**Found by** a tester of the fix to [one early stamp](one-early-stamp-changes-every-moment-since.md).

**How it showed.** A server whose clock was 40 s behind led a second group for 17 s, and then only its own. `get --at` gave values of the second group that were written 40 s after the moment. In another run, a moment was rightly refused until the cluster was recovered, and then had values from 30 s later. 0.4.0 gives the right values in both.

**Cause.** `MomentSearch` and its twin in `past.ts` had two witnesses that a clock was behind only for a while. One was the very next commit, which the slow clock stamped too. The other is the present offset between the time of day and the cluster time. But the gateway tells the lowest clock of all leaders, and a recovery makes the cluster time leap.

**Fix.** While a moment is doubtful, both clients read on in the shares' history up to the present, and every later commit is a witness.

**What is left.** If the shares got no right stamp after the slow ones, or none before the recovery, their history looks like that of a clock that was set back for good. The witness would have to come from other shares or from the gateway.

**Cost.** A doubtful moment that is accepted reads the later history twice, since the snapshot reads it too. After a clock was set back for good, one later stamp that is far ahead now keeps the moments that were passed twice refused.

**Test.** `WholeHistoryTest.aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalOfAMoment` and `past.test.ts`. `WholeHistoryTest.aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalForAQuietShare` is expected to fail.
