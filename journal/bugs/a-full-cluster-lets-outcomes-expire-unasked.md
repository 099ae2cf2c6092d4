# An overfull cluster refuses resolves while the outcomes expire

Reports: none. Harm: broken promise. State: fixed.

**Found by** a reviewer of a fix.

**How it showed.** Once history was 10% over [its limit](ledgers-are-not-counted.md) on some server, an identity that is no admin could resolve no id. From 7% it could resolve eight, and then one in five minutes, as could an admin from 10%.
That lasts until outcomes expire, and the one that is asked for may be among them.

**Cause.** Each resolve left a fence in every group, so resolves had to be refused to bound the memory.

**Fix.** Beyond its ration, an identity that may write resolves its own ids with a *wide fence*. That shuts all the ids which the identity had by that birth, and takes one number for each identity in each group.
It is used only while that identity's writes are refused anyway. It gives no new power, as the identity could resolve each of those ids.

**Cost.** An older id that the same identity has made in advance, and uses once the cluster has room again, is aborted as `FENCED`, with nothing written. Adoptions, the resolves of an identity without any right to write, and an admin's resolves of others' ids stay rationed.
The message `Fence`, the log's commands and the ledger in a checkpoint have changed.

**Test.** `LimitsTest.aWriterCanResolveAllItsOwnIdsHoweverFullTheHeapsAre` and `BoundedMemoryTest.idsAreStillResolvedForGoodWhenThereIsNoRoomForTheirFences`, which fail without the fix. `LedgerTest` takes a wide fence through a checkpoint.
Three older tests in `LimitsTest` [count otherwise](../runs/0.3.0/changed-tests.md) now. No real server was run at that level, and the seeds do not reach it.

**Review.** A tester filled three real secured servers with deletes, and restarted one on a smaller heap, which was then 77% full. An identity that is no admin resolved 300 committed and 400 unused ids, all rightly, while 240 of its reading transactions committed. Another identity's ids and a birth from the future were refused. All servers were then killed and given room. The 300 unused ids that were tried were aborted as `FENCED`, as was an older one that nobody had resolved, which is the recorded cost. Another identity's older id and new ids committed. In a run that stopped at 60%, the unresolved older id committed too.
