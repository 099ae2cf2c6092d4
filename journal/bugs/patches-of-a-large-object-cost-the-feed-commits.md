# A burst of patches to a large object costs every consumer commits

Reports: a trial on real processes. Harm: lost data. State: open.

**Found by** a tester, in [trials on real processes](../trying-the-feed.md).

**Seen.** One healthy store with a heap of 700 MB, on crowded cores. One client sent 500 updates of one small field of a 900 KB object in `plans`, mixed with 500 adds in `yard/1`, all at once. All were committed.
A consumer of `yard/*` got a `NotRetainedException`, and 355 of its 500 commits. The log blamed a slow disk. The loss is never silent, and the shares lose nothing.

**Cause.** A record has the whole object before each change, so a patch of a few bytes makes 900 KB of history. Nothing slows writers by that size. `HistoryService.enqueue` drops whole batches once its queue is full, and `Recorder` drops a batch that passes an eighth of the heap, whichever shares it has.
All replicas apply the same batches, so they are likely to drop the same ones. That was not tried.

**What is left to try.**

- Record a patch's object only once in a block, and let readers apply the earlier patches. That changes the files and the pages.
- Have the leader count the replaced bytes in a batch's size, and hold back such writers while the history's queue is long but moving. Commits would then wait for a slow history, though not for a full or hung disk.

**Test.** The trial `edges` in [trying the feed](../trying-the-feed.md). The suite has none yet.

**For users.** A burst of small updates to a huge object can make the stores skip a part of the history, that of other shares too. Consumers of the change feed then get an error, and miss those commits.
