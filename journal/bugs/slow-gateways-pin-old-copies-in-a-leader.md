# Gateways on slow links each pin an old copy in a share's leader

Reports: none. Harm: crash. State: fixed.

**Found by** a tester of the core.

**How it showed.** Six gateways behind links of 8 Mbit/s opened a share of 60 MB whose objects were being updated. Its leader filled a heap of 384 MB in five runs of five, and died of `OutOfMemoryError` or stalled until it was deposed.

**Cause.** The leader froze the share for each hub, and kept that version until the last chunk had been fetched. Only the number of such copies was bounded. It is the store's side of [the old copies for slow subscribers](old-copies-pile-up.md).

**Fix.** The leader freezes nothing for a hub, but for the case below. It cuts each chunk from the share as it then is, from the key at which the last one ended, and the chunk names its index. The hub was collecting the feed's entries meanwhile anyway, and now gives each key those that came after its own chunk. If the share moves or is deleted during the copy, the hub is told so, as it would have been at the start.
A budget like the gateway's was the other way. But that must leave room for one whole old copy, and would have made slow gateways take turns.

The passes of a move are still frozen. A target that began a new pass used to leave the last one open for 10 s, and now the new one replaces it.

**Cost.** `CopyChunk` has two more fields.

**Test.** `BoundedMemoryTest.gatewaysOnSlowLinksDoNotEachPinAnOldCopyInTheLeaderAndAllGetTheirsWhileItChanges` had 8.8 MB live in a heap of 8 MB before the fix. It also compares what each gateway ends up with. Random runs draw chunks down to one object. The replacing of passes has no test of its own.
The tester's script was run again once, with G1. The leader stayed under 260 MB, as its followers did, and kept its lead.

**Review.** A tester reran the case once on real servers: no store went above 263 MB. Two gateways behind 6 and 12 Mbit/s then copied shares while they were written, deleted from, moved and deleted, in two runs of three with stores killed, paused and cut off. All 304 views from 38 opens were equal to a replay of the writes. The replacing of passes was only read.
The fix made a new bug, though. A copy never ends while keys are added ahead of it faster than its chunks go. A share with the latest 1 or 3 MB of a log, whose feed took about 60% of a link of 8 Mbit/s, could not be opened in three runs of three, one of them of 90 s. It opened in 4 and 17 s before the fix, and still opens with falling keys or at half the rate.

## The fix made a copy chase a writer

**Found by** a tester of that fix.

**How it showed.** A share kept its latest 1,000 events of 1 KB, and 600 a second were added under rising keys. At a gateway behind 8 Mbit/s it could not be opened at any deadline.

**Cause.** A copy ended only when all the keys ahead of it fitted into one chunk, and they were added faster than chunks went.

**Fix.** Once a copy has sent as many keys as the share had at its opening, the leader freezes the share for the rest. Those chunks all name the index of the freeze, so the hub needs no change. A group has one such copy at a time, or several if they fit into a sixth of its free room. The others go on unfrozen until it is their turn. A share that gains no keys is never frozen.

**Cost.** Such a copy sends up to about twice the share, and more while it waits for its turn. Each group's leader may again keep one old version of one share. As with a move's pass, that one is in no account of the heap.

**Test.** `BoundedMemoryTest.gatewaysOnSlowLinksAllGetAShareWhoseKeysRiseFasterThanItsChunksGo`, whose opens time out without the fix. The limit on frozen copies has no test of its own. The case above now opens in 5.7 s.

**Review.** A tester reran the case twice on real servers, and the share opened in about 6 s. Four slow gateways that copied 3,000 events at once all had them after 17 s, or after 34 s when the leader was killed meanwhile.
In three more runs keys rose in the middle of two shares, and heap histograms showed that copies were frozen. The shares were written, moved and deleted, and in two of the runs stores were killed, paused and cut off. All 208 views of 26 opens equalled a replay of the commits.
No wrong copy was found. Waiting for a turn when room is short, and what a frozen share costs in heap, were only read.
