# A consumer that is created on full disks can miss its first commits

Reports: a test. Harm: broken promise. State: fixed.

**Found by** `FullDisksTest.aConsumerThatIsCreatedOnFullDisksGetsAllLaterCommits`, once other changes had shifted its timing.

**How it showed.** The consumer was created at once, and its first read said that commits were no longer retained. It was told of the gap.

**Cause.** Full stores drop new history until they hear of a consumer, so a creation waits while they say that they are dropping. A store said so only if it also named how far its group had come. It forgot that at each checkpoint and when its last file went, until the next batch. The gateway then took the group to have no history at all, and did not wait.

**Fix.** A store always remembers how far its replica has applied.

**Test.** `PackerTest.aHistoryThatKeepsNothingStillSaysHowFarItsGroupHasCome`, and the story above.
