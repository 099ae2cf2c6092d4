# A round of a hot object's queue outlasts the deadline

Reports: K20. Harm: broken promise. State: open.

**Found by** a run of `peak`, in which an object with 400 writers fell behind for over a minute, and 29 calls ran out of time.

**For users.** When one round of a hot object's writers takes longer than their deadline, calls run out of time, and those of slow or distant writers do so first.

**How it shows.** Twelve writers with a round trip of 600 ms share an object with four near ones. Their calls abort after 10 s, while the near ones commit again and again. A process that tries again keeps its place, so each is served once in a round.

**Cause.** An object changes hands once in a round trip or two, so no order serves more writers than that within a deadline. In this story the distant turns alone would fit. But the key [rests](../slow-holders.md) for twice as long after each, so that the near writers keep half of their rate. The rests know nothing of deadlines.

**What did not show.** The limits say that any writer can keep the others waiting with several turns in a row. We had 1 to 14 processes take turns of 0.9 to 9.9 s without a break. A quick writer never waited for more than one of them, and all its calls committed. A forged client was not tried.

**Why it is open.** Ending a rest for a ticket that is about to run out would give a steady crowd of slow writers nearly all of the key's time. That breaks the other half of the promise, that throughput holds.

**Test.** `SlowHolderTest.noDistantWriterRunsOutOfTimeWhileNearOnesPassAgainAndAgain` is expected to fail.
