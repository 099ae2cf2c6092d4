# `recover install` leaves out unread history, and relies on a store that keeps none

Reports: a-recovery-relies-on-a-store-that-keeps-no-history. Harm: lost data. State: fixed.

**Found by** the tester of the fixes to operations.

**How it showed.** Two stores had 120 MB free during a recovery, and the third had `history.size = "0m"`. The report said that nothing was lost, and a consumer got none of its 100 commits.

**Cause.** The second fix of [a-recovery-fills-the-disks-with-history](a-recovery-fills-the-disks-with-history.md) let a store that is short of room rely on any other with free space. That one deleted its copy as it started.

**Fix.** The sealed and the recovered files tell each store's `history.size` and `history.seconds`. A store relies only on one of which neither limit is below its own.

**Cost.** If only stores with lower limits have room, `install` may ask for more on the others. Limits that are lowered after `seal` are not seen.

**Test.** `RecoveredHistoryTest.noStoreReliesOnOneThatIsSetToKeepLess`.
