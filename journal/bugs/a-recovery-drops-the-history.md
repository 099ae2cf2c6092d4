# A recovery drops the history

Reports: a review. Harm: lost data. State: open.

**Found by** the author of the history.

**Cause.** A sealed folder holds the logs and checkpoints, and not the history's files. The new cluster's history begins at its start.

**What is left to try.** Keep each store's history files when a recovery that lost nothing is installed, and write the entries of the replayed tail.

**Test.** `SavedFoldersTest` demands that the consumer is told of the gap.

**For users.** After any `hawser recover`, the change feed begins anew. A consumer that had not read everything gets an error, and must copy the shares afresh or accept the gap. The shares themselves lose nothing by this.
