# A burst of patches to a large object costs every consumer commits

Reports: a trial on real processes. Harm: lost data. State: fixed.

**Found by** a tester, in [trials on real processes](../runs/0.4.0/trying-the-feed.md).

**Seen.** One healthy store with a heap of 700 MB, on crowded cores. One client sent 500 updates of one small field of a 900 KB object in `plans`, mixed with 500 adds in `yard/1`, all at once. All were committed.
A consumer of `yard/*` got a `NotRetainedException`, and 355 of its 500 commits. The log blamed a slow disk. The loss is never silent, and the shares lose nothing.

**Cause.** A record has the whole object before each change, so a patch of a few bytes makes 900 KB of history, and so does a delete or an overwrite. Nothing slowed a replica by that size. The history dropped whole batches once its queue was full, and any batch that passed an eighth of the heap, whichever shares it had.
All replicas apply the same batches, and three simulated ones dropped the same.

**Fix.** A replica applies no batch while its history is far behind, and a batch that is too large for the heap goes through a temporary file. [A feed without skips](../decisions/store/feed-without-skips.md) has the options and the costs.

**Test.** `FeedBurstTest`, and the trial `edges` in [trying the feed](../runs/0.4.0/trying-the-feed.md).
