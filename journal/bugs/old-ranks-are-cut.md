# Ranks older than five minutes are cut, which starves some writers

Reports: K33. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** [An earlier measurement](../decisions/store/kept-places.md) showed that some writers then never commit. The cure and its test were later deleted.

**Cause.** A gateway raises every older rank to five minutes, so such writers are ordered by their latest request.

**Fix.** `OwedRanks` is back. An older rank is believed of a session that has waited with it in vain, for one request at a time. It is now used up as soon as the leaders grant it, even if the process never hears of that.
An identity that may only read one of the shares is owed nothing, but may [draw lots](new-connection-starves.md), which are not cut to five minutes. A false rank is, and only waiting takes it further. No rank, owed or drawn, is over a day old.

**Cost.** Up to 64 ranks for a session. A process that changes its session, or wastes its turn, goes back to five minutes. If a round took over a day, which needs 8,640 writers with the longest turns, some could starve as before.

**Test.** `TurnTakingTest.aRankOfOverFiveMinutesIsBelievedOnlyOfASessionThatHasWaitedWithItAndOnlyUntilItsTurn`, as it was, which failed before the fix.
With the five minutes cut to 1 s, the first three stories of `SlowHandoffsTest` gave each writer 0 to 13 commits without owed ranks, and left four or five with none. With them, each had 2 to 6.

**Review.** A second person had a hostile writer of the share wait on a second key, and withdraw just in time. On a real server it kept its rank, and a call with a deadline of an hour had not committed after six minutes. Such a rank could grow old without end, and so could the best of many lots.
Both are now cut to a day, which `TurnTakingTest.noRankGrowsOlderThanADayByBeingWithdrawnAndAskedForAgain` and `noLotIsWorthOverADay` show. That puts back a bound, and is no defence: whoever may write a share can keep its other writers out.
That was so before the fix too. With 61 requests the same writer then kept out a writer that tried again, and the patient call, for all six minutes, and one session may make 4,096. A gateway cannot tell such a writer from an honest one in a long queue.
