# During a merge, a consumer is told of a loss that did not happen

Reports: none. Harm: wrong answer. State: fixed.

**Found by** seed 81 of the simulation.

**How it showed.** With one replica, a consumer got `NotRetainedException` during a merge. The error's oldest position was the very start of the history.

**Cause.** A gateway reported a loss once no store had a page, without checking that the history lacked anything after the position. From reading, a store that has just given a group up answers so, and a gateway with an older layout takes it for the group's only holder.

**Fix.** A loss is reported only for a position before the time from which the history is whole. Otherwise the gateway goes on asking.

**Test.** `GroupCoverageTest.aReaderAtTheEndOfAFormerHoldersFilesHasLostNothing`.
