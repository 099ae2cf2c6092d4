# A restore sends more at once than servers with little memory take

Reports: none. Harm: broken promise. State: fixed.

**Found by** the reviewer of the account of memory.

**How it showed.** A backup of 450,000 small objects, which took 29% of a heap of 512 MB, was restored into three servers of that size. The restore stopped twice with "too many requests are under way", and only its third run ended well.

**Cause.** It kept 32 blocks in flight, and stopped at any refusal. That fitted the gateway's old budget of 128 MB, but not one that [shrinks with the heap](large-commits-overrun-a-small-heap.md).

**Fix.** When a block meets overload, the restore halves the number in flight, and sends the blocks that were turned away again, one at a time. A block is written only into an empty range, so repeating it is safe.

**Cost.** None.

**Test.** `BackupTest.aRestoreSlowsDownForServersWithLittleMemory`, which failed before the fix.

**Review.** A tester restored 450,000 small objects into three real servers of 512 MB, which they fill to 36%. The first run was killed while it filled, and a server was killed during the second, which ended well. A new backup equalled the old one. Whether any block met overload was not recorded, so the slowing down itself was only read. Nothing was found.
