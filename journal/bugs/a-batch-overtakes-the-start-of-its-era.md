# A new leader's first batch can lack the start of its era

Reports: none. Harm: broken promise. State: fixed.

**Found by** the simulation, in the 26th harsh seed after it began to draw sizes. A consumer was told of a gap in the history of a group that had just been added.

**Cause.** `BeginEra` and `BeginHistory` waited in the ordinary queue, and were only assumed to open the first batch. A hot key's attempt overtakes that queue if 16 commands wait, and one with a turn does so behind a backlog. A drawn size of a full batch can also part the two. A batch before `BeginHistory` leaves a gap at the start of a group's history. One before `BeginEra` counts to the last leader's era, so a witness could not tell it from a lost batch of that leader at the same index. Neither was seen on real servers.

**Fix.** `Batcher.openWith` puts both into whichever batch is first, however full they make it.

**Test.** `BatcherTest.noUrgentCommandPassesTheBeginningOfTheEra`, which has the shipped sizes.
