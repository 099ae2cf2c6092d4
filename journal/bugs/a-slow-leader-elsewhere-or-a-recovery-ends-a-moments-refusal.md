# A slow leader of another group, or a recovery, ends the refusal of an ambiguous moment

Reports: a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal. Harm: wrong answer. State: open.

**For users.** After a clock was over 10 s behind, a snapshot at a time of day can have later commits if another leader is still behind, or after a recovery.

**Found by** a tester of the fix to [one early stamp](one-early-stamp-changes-every-moment-since.md).

**How it showed.** A server whose clock was 40 s behind led a second group for 17 s, and then only its own. `get --at` gave values of the second group that were written 40 s after the moment. In another run, a moment was rightly refused until the cluster was recovered, and then had values from 30 s later. 0.4.0 gives the right values in both.

**Cause.** `MomentSearch` and its twin in `past.ts` had two witnesses that a clock was behind only for a while. One was the very next commit, which the slow clock stamped too. The other is the present offset between the time of day and the cluster time. But the gateway tells the lowest clock of all leaders, and a recovery makes the cluster time leap.

**Test.** `WholeHistoryTest.aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalOfAMoment` and `aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalForAQuietShare` are expected to fail.
