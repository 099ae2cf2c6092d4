# A slow leader of another group, or a recovery, ends the refusal of an ambiguous moment

Reports: a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal. Harm: wrong answer. State: fixed.

**Found by** a tester of the fix to [one early stamp](one-early-stamp-changes-every-moment-since.md).

**How it showed.** A server whose clock was 40 s behind led a second group for 17 s, and then only its own. `get --at` gave values of the second group that were written 40 s after the moment. In another run, a moment was rightly refused until the cluster was recovered, and then had values from 30 s later. 0.4.0 gives the right values in both.

**Cause.** `MomentSearch` and its twin in `past.ts` had two witnesses that a clock was behind only for a while. One was the very next commit, which the slow clock stamped too. The other is the present offset between the time of day and the cluster time. But the gateway tells the lowest clock of all leaders, and a recovery makes the cluster time leap.

**A first attempt** made every later commit a witness. But if the shares got no right stamp after the slow ones, their history looks like that of a clock that was set back for good. Each of our rules had guessed which clock was right.

**Fix.** The witnesses are gone. `StampedMoment` goes by the stamps of the shares' commits alone, as the feed shows them. A moment ends with the last commit that was stamped by then. It is refused if it would take in a commit that was stamped after it, and more than 10 s after a commit that takes it in. So no answer has a stamp more than 10 s after its moment, and no later event ends a refusal.

The rule closed three more holes.

- Only the last fitting stamp was compared. A slow clock that ran up to the moment hid the step back.
- `restore --at` refused only a moment that came again after 60 s, and gave later commits for a clock that was 40 s behind. It now asks `StampedMoment` too.
- One early stamp after a restore made a moment before that restore's end pass for a later one. `TimeFinder` now refuses a moment if a commit before the start was stamped later.

**What we did not do.** A share may be quiet between a moment and a step back of the clock. Its stamps then rise, and the moment has just the commits that were stamped by then, as promised and as `history --until` lists them, though the slow clock made some of them later. To refuse that on the word of other shares would let one fast clock spoil the moments of shares that it never stamped.
Nor can every disorder be refused. With several busy groups nearly every moment has a commit that was stamped a little later.

**Cost.** After a clock that was over 10 s ahead has been put right, the moments that it passes again are refused for the shares that it had stamped, once they are written again. The error names the cluster time to use. Servers of 0.4.0 stamped a commit that waited out an outage at its end, so `restore --at` can refuse a moment within such an outage.

**Test.** `MomentsTest` draws clocks, leaders, moves and recoveries, and judges each answer by the feed. It failed for 16 of 20 seeds before the fix, and passed for 100 after it. `PastAudit` now demands the refusal in every seed. `WholeHistoryTest.aSlowLeaderOfAnotherGroupDoesNotEndTheRefusalForAQuietShare`, `thePastBeforeTheEndOfARestoreIsRefused`, `ExactMomentsTest.soIsOneThatComesAgainWithinAMinute` and `past.test.ts` have the cases.
