# A round of a hot object's queue outlasts the deadline

Reports: K20. Harm: broken promise. State: open.

**Found by** a run of `peak`, in which an object with 400 writers fell behind for over a minute, and 29 calls ran out of time.

**For users.** When one round of a hot object's writers takes longer than their deadline, calls run out of time, and those of slow or distant writers do so first, while a process that connects anew for each call is served by lot.

**How it shows.** Twelve writers with a round trip of 600 ms share an object with four near ones. Their calls abort after 10 s, while the near ones commit again and again. A process that tries again keeps its place, so each is served once in a round.

**Cause.** An object changes hands once in a round trip or two, so no order serves more writers than that within a deadline. In this story the distant turns alone would fit. But the key [rests](../decisions/store/slow-holders.md) for twice as long after each, so that the near writers keep half of their rate. The rests know nothing of deadlines.

**What did not show.** The limits say that any writer can keep the others waiting with several turns in a row. We had 1 to 14 processes take turns of 0.9 to 9.9 s without a break. A quick writer never waited for more than one of them, and all its calls committed. A forged client was not tried.

**What we tried.** We shortened each rest so that a round of the waiting slow tickets fitted their patience. In 30 s of the story no distant call then failed, against 26. But the near writers fell from 108 commits a second to 12, where the full rests leave them 73. So it was not kept.

**Why no fix keeps the promises.** Twelve writers that each hold the key for 0.6 s, once in every deadline of 10 s, take 72% of its time in any order. The promises give slow writers a third, and say that throughput holds. A third is five or six such turns in a deadline, so the other calls must run out of time.
None of those processes starves, as each keeps its place. A single burst of slow writers could be served on credit, which was not tried.

**Review.** A second reader checked the argument against `Rests` and the promises, and it holds. It does not even rest on turns: a distant writer's commit arrives a round trip after the state that it read, and no other write may fall in between. So twelve of them take 7.2 s in any serializable design.
Promise 98 gives them 3.3 s of each deadline, and the guide says that such writers need a deadline to match. Credit for a burst would break that third too. So the expected failure can pass only if that promise is given up.

**Test.** `SlowHolderTest.noDistantWriterRunsOutOfTimeWhileNearOnesPassAgainAndAgain` is expected to fail.
