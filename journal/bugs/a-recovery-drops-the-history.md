# A recovery drops the history

Reports: a review. Harm: lost data. State: fixed.

**Found by** the author of the history.

**Cause.** A sealed folder holds the logs and checkpoints, and not the history's files. The new cluster's history began at its start. `status` also showed each consumer a year behind, as cluster time leaps.

**Fix.** The files stay in their folders, and the recovery records what it replays. Lags leave the leaps out. [The design](../decisions/host/history-through-recoveries.md) has the choices.

**Test.** `FeedTest.consumersGoOnFromTheirPositionsAfterRecoveriesAndAreNotYearsBehind` and the one after it, every `Disaster`, and `SavedFoldersTest`.
