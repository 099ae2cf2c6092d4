# Two continuous backups with the same path share one consumer

Reports: two-backups-with-one-path-share-a-consumer. Harm: broken promise. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Two machines followed one cluster, each into its own `/backups/port`. One stopped, fell behind the retention and got a gap, and `status` never warned.

**Cause.** The consumer's name came from the path alone, so the other backup kept it up to date.

**Fix.** A folder gets a random id in a file of its own, and the name comes from that and the path. A copy of a folder under the same path counts as the folder that has moved, unless its `id` is deleted.

**Cost.** A folder that is emptied gets a new consumer, and the old one must be removed, as for any folder that is given up.

**Test.** `ContinuousBackupTest.eachFolderHasOneConsumerThoughAnotherHasItsPath`, which failed before the fix.
