# Ranks older than five minutes are cut, which starves some writers

Reports: K33. Harm: broken promise. State: fixed.

**How it showed.** [An earlier measurement](../kept-places.md) showed that some writers then never commit. The cure and its test were later deleted.

**Cause.** A gateway raises every older rank to five minutes, so such writers are ordered by their latest request.

**Fix.** `OwedRanks` is back. An older rank is believed of a session that has waited with it in vain, for one request at a time. It is now used up as soon as the leaders grant it, even if the process never hears of that.
An identity that may only read one of the shares is owed nothing, but may [draw lots](new-connection-starves.md), which are not cut. A false rank is still cut to five minutes, and only waiting takes it further.

**Cost.** Up to 64 ranks for a session. A process that changes its session, or wastes its turn, goes back to five minutes.

**Test.** `TurnTakingTest.aRankOfOverFiveMinutesIsBelievedOnlyOfASessionThatHasWaitedWithItAndOnlyUntilItsTurn`, as it was, which failed before the fix.
With the five minutes cut to 1 s, the first three stories of `SlowHandoffsTest` gave each writer 0 to 13 commits without owed ranks, and left four or five with none. With them, each had 2 to 6.
