# After a recovery with a loss, full stores drop history that a consumer has not read

Reports: a-lossy-recovery-drops-unread-history-on-a-full-disk. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A consumer was away until the disks were full. After a recovery from one folder, it got 152 of the 1,292 commits that had survived. `status` said of every consumer that it had missed commits.

**Cause.** A recovery leaves one microsecond out of the history, so that consumers are told of its loss. The stores took that for a hole like any other, and a consumer before a hole holds nothing back.

**Fix.** `Lineage.marksLoss` knows that microsecond. It is no hole when stores ask whether a consumer has missed commits, or whether another store keeps all that is unread.

**Cost.** A consumer that never accepts the gap holds history back like any that stands still, and `status` warns of it only by its lag.

**Test.** `RecoveredHistoryTest.fullDisksKeepWhatAConsumerHasYetToReadBeforeTheGap`. Both cases fail without the fix.
