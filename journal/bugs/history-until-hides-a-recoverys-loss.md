# `history --until` says that nothing changed in the span that a recovery has lost

Reports: history-until-hides-a-recoverys-loss. Harm: wrong answer. State: partly fixed.

**For users.** After a recovery with a loss, `hawser history --until` with a cluster time or a position in the span that the report names lists what survived, with no error.

**Found by** the tester of the operator's tools.

**How it showed.** A recovery lost a confirmed commit. `history` for the seconds around it said that there was no such change.

**Cause.** The gap lies after all that survived, at the time of the recovery. A reader that stopped earlier never met it.

**Fix.** For a time of day after the end of a group's surviving log, the store answers that commits up to the gap may have been stamped by then. So the reader lists what survived, and then meets the gap. The recovery's leap no longer shares a block with the idle batches before it, so that the files tell when the log ended.

**Cost.** It takes effect from version 10. A client of 0.4.0 takes only one time, and so gets the error at once, for `since` too. In files that an earlier release has installed, a group's last idle spell counts as lost.

**What is left.** A cluster time is not sent to the servers as the end of a span, and the directory does not keep the time from which a recovery may lack commits. A fix must add both, and exempt the command that the report prints for just that span. It was not built.

**Test.** `RecoveredHistoryTest.aSpanThatEndsAmongTheLostCommitsMeetsTheGap` fails without the fix. `soDoesOneThatEndsAtTheClusterTimeOfALostCommit` is expected to fail.
