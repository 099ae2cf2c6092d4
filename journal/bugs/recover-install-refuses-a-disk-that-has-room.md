# `recover install` refuses a disk that has room

Reports: recover-install-refuses-a-disk-that-has-room. Harm: broken promise. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** One of three stores had died before the others' last checkpoint, while a consumer was away. `install` asked for 229 MB on each, and would have written 32 MB.

**Cause.** The check that came with [a-recovery-fills-the-disks-with-history](a-recovery-fills-the-disks-with-history.md) added up all unread blocks that had been replayed. Those from the stale log were in the folder's files already.

**Fix.** It counts each block once, and none that is in the part of the files that stays.

**Cost.** None.

**Test.** `CarriedHistoryTest.onlyWhatTheFolderWillLackNeedsRoom`.
