# Witnesses miss rollbacks that they could know of

Reports: K8. Harm: lost data. State: fixed.

**Found by** a review of the journal. The third gap was found in checking the argument for [what remains](a-rollback-without-a-witness.md).

**How it showed.** Most of a group's volumes were rolled back, and it served on without confirmed commits, though one of these came within reach.

| Who | Cause | Fix |
|---|---|---|
| A server that was asked to stop within a second of the commit | It saved only once a second, and leaders announce their commits only every 100 ms | After its gateway has drained it listens for 200 ms more, and it saves as it ends |
| Anybody, after 16,384 elections | The group had forgotten the era, and took the bookmark on trust | A data group forgets no era |
| A process that had only written blindly, to shares that it had not opened | Bookmarks came only with frames and with reads. However long it wrote, it had none for those commits | Within a tick of such a commit, its session makes an empty read of the share, and passes that bookmark on |

**What we did not do.** Stopping the group for a bookmark that is too old to judge would let a sleeping laptop stop a sound cluster. A bookmark in each confirmation would change the client protocol, and cost a signature for each batch in each lane.

**Cost.** An orderly stop takes 200 ms longer. Each election takes about 12 bytes of every later checkpoint and 40 of the heap, for good: 4 MB of heap after 100,000 elections. The heap's account has them. A session that writes to unopened shares asks each of their leaders up to ten small questions a second. No format has changed.

**Test.** `LateWitnessTest.aServerThatIsAskedToStopRightAfterTheCommitIsAWitness` and `soIsOneThatHasOnlyWrittenToAShareThatItHasNotOpened`, and `OldErasTest`. All failed before the fix.
