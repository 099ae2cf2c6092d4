# After a recovery, `remove` does not wait for a sole former holder

Reports: a tester. Harm: lost data. State: fixed.

**Found by** the tester of the tools' fixes.

**How it showed.** A cluster with one replica was recovered during a `remove`. The operator repeated the command before that store had started. It ended at once, and a consumer lost its group's older history.

**Cause.** [The fix before](a-recovery-during-a-remove-loses-history.md) took a silent store that is to be removed for gone. A merge makes an exception for one replica, and it did not.

**Fix.** Both go by one rule, `Handover.isAwaited`.

**Cost.** If that store is gone for good, the cluster must be recovered again without it.

**Test.** `KeptHistoryTest.andForASoleFormerHolderThatHasYetToStart` failed before the fix.
