# A deposed leader says no to an adopter without its log

Reports: S1. Harm: lost data. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** Two servers could not reach two others for three seconds, while a worker committed to two groups under an id that another process had minted. It was told `Committed`, and one share or both lacked the write.

**Cause.** `Ledger.voteOn` answered an adopter's attempt with a no if it found no adoption. Leaders pass such answers on without the log, but this one is not final: a deposed leader lacks the adoption that its successor has logged.

**Fix.** The ledger has no word on such an attempt. The `Applier` denies it, and records that like any other denial. The simulation has new *harsh* seeds, with deposed leaders that still get every question, and old messages that arrive again. `SeedsTest` runs 60 of them.

**Cost.** None.

**Test.** `AdoptionAtADeposedLeaderTest`, the first reproduction. All five of its cases failed before the fix.

**Review.** A second person read every answer that a leader gives without its log, against the witness and the new rule for outdated attempts, and found none that a later entry undoes.
