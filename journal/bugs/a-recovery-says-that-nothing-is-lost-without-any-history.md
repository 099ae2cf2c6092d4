# A recovery says that nothing is lost though no sealed folder has the history

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a scripted story that was written to trace seed 1000001086. The seed itself got a true report. Release 0.5.0 has the same flaw.

**How it showed.** A sole replica had moved by a checkpoint, and its new store had neither fetched history nor written any. A recovery without the old store's folder reported no loss and no missing history. A consumer then got `NotRetainedException` in place of 30 commits, which sealing that folder would have saved.

**Cause.** `LeftHistory` names unsealed stores only in a cluster that keeps history. It took a cluster for one that keeps none if no sealed folder had a history file.

**Fix.** A sealed store that is set to keep history counts too. Only the report changes.

**Cost.** A sealed file of an earlier release that tells of no limits counts as set to keep history, so its report may name unsealed stores that have none.

**Test.** `RecoveredHistoryTest.andWithoutThatFolderItsServerIsNamed`.

**Review.** A second person read the change, and found no fault.
