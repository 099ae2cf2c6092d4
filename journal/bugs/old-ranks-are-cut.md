# Ranks older than five minutes are cut, which starves some writers

Reports: K33. Harm: broken promise. State: open.

**How it showed.** [An earlier measurement](../kept-places.md) showed that some writers then never commit. The cure and its test were later deleted.

**Cause.** A gateway raises every older rank to five minutes, so such writers are ordered by their latest request.

**Fix.** Not tried again yet. The deleted cure believed an older rank from a session that had waited with it.

**Cost.** None yet.

**Test.** `TurnTakingTest.aRankOfOverFiveMinutesIsBelievedOnlyOfASessionThatHasWaitedWithItAndOnlyUntilItsTurn` is back as it was, and is expected to fail.

**For users.** If a round of an object's queue takes over five minutes, some writers may starve.
