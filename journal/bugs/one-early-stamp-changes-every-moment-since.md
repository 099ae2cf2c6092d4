# One commit with an early stamp changes every moment since that stamp

Reports: one-early-stamp-changes-every-moment-since, a-clock-that-was-behind-gives-later-commits-with-no-refusal. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the core.

**How it showed.** A leader's clock was an hour behind for one commit. After that, `get --at` and `history --until` gave later commits for every moment of that hour. 0.4.0 answers rightly.

**Cause.** To miss no commit after a clock has gone back, `TimeSearch.answer` takes the last commit with a stamp up to the moment, however many later stamps lie before it.

**Fix.** `history` leaves out every commit that was stamped after `until`. For a snapshot, both clients read the commits between the gateway's two times, and end the moment at the last one to the snapshot's own shares that was stamped by then (`MomentSearch`). So an early stamp in another share changes nothing.

In the same share, no moment has the early commit without the later ones before it. Leaving it out would break the promise that a time of day has every commit that was stamped by then. So the moment is refused, with both cluster times, if that stamp is more than 10 s behind both an earlier stamp and the clocks that followed, and those date the commit after the moment. We first refused only if the stamp was 10 s before the moment itself. A tester showed that a clock which stays behind for a while then still gives later commits, for the moments that it passes. A clock that was set back for good passes the moment again, and the second passage counted. [A later fix](a-slow-leader-elsewhere-or-a-recovery-ends-a-moments-refusal.md) replaced this rule.

**Cost.** Such a moment needs a cluster time. A client of 0.4.0 gets only one time from the gateway, which has all commits that were stamped by then, and so the later ones before them too.

**Test.** `WholeHistoryTest.oneEarlyStampAddsNoLaterCommitToAMoment`, `past.test.ts`, and `PastAudit` in every seed, which now also rejects a moment that reaches further than it must.
