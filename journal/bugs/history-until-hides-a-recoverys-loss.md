# `history --until` says that nothing changed in the span that a recovery has lost

Reports: history-until-hides-a-recoverys-loss. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A recovery lost a confirmed commit. `history` for the seconds around it said that there was no such change.

**Cause.** The gap lies after all that survived, at the time of the recovery. A reader that stopped earlier never met it.

**First fix.** For a time of day after the end of a group's surviving log, the store answers that commits up to the gap may have been stamped by then. So the reader lists what survived, and then meets the gap. The recovery's leap no longer shares a block with the idle batches before it, so that the files tell when the log ended.

That left out cluster times and positions, which the servers never saw as the end of a span. It also missed a group that had gone on from old volumes, since its log ends long after its loss.

**Second fix.** Each recovery notes in the directory the time up to which it has every commit. The gateway moves the end of a span that lies after that time past the gap. It does so for a time of day, and for a cluster time in answer to the new request `FindEnd`. The command that the recovery's report prints asks for just that span, so it has the new option `--surviving`.

**Cost.** Both fixes take effect from version 10. A client of 0.4.0 takes only one time, and so gets the error at once, for `since` too, and only for a time after the log's end. In files that an earlier release has installed, a group's last idle spell counts as lost.

A cluster time as the end takes one more round trip, and needs the new command. A span that ends within a loss is read up to the gap before it fails.

The directory of a cluster below version 10 has no room for the note. After such a recovery by 0.5.0 with a loss, every earlier cluster time meets the gap, and a time of day goes by the first fix alone.

**Test.** In `RecoveredHistoryTest`, `aSpanThatEndsAmongTheLostCommitsMeetsTheGap` fails without the first fix. `soDoesOneThatEndsAtTheClusterTimeOfALostCommit` and `aTimeOfDayMeetsTheGapThoughTheGroupHasGoneOnAfterItsLoss` fail without the second. `LineageTest` has several recoveries.

[A later page](a-recovered-cluster-keeps-an-old-version.md) has the gap that this left.
