# After a failover, typed text ended as an earlier keystroke

Reports: a tester. Harm: broken promise. State: partly fixed.

**For users.** In a share that is not open, a TypeScript connection's overlapping writes of one entry can commit out of order, so open the share or await each write.

**Found by** the tester of the clients.

**How it showed.** A page saved each keystroke by `update`, while the leader was killed or paused. All calls committed, but in another order, so the last letters were lost. Release 0.4.0 does the same. No document promised that order, but the guide to TypeScript relied on it.

**Cause.** [Two](a-later-typescript-write-overtakes-a-put.md) [fixes](a-short-stall-lets-a-delete-overtake-its-put.md) had ordered only the first sending. An attempt that was lost, denied or sent by another way fell behind later ones. One refused question to a leader made a call give up its place. And while the view stood still, new bodies ran ahead of those that waited for room.

**Fix.** A call holds its place among the writers of each key until it commits or ends (`SendingPlace`). It is sent once the call before it has been, with a guard that names that one. The leader abandons it unless that transaction has committed, and it is then sent again. A call that waits for a lost group or a doubt keeps only its places there, where later calls would be stuck anyway. First runs begin in the order of the calls.

Calls that each read the object or only compute on it share a place. They build on each other in any order, and keep the turns and refusals of a hot key.

**Still open.** With this fix the tester's script found no wrong text in an open share, and twelve in an unopened one. There the first run ends to fetch the map's type of key (`loadSampleOf`) before it has written anything. So the call has no place yet, and calls take theirs in the order of the answers. Not tried: a place on the collection's prefix for the time of that fetch.

**Not chosen.** Waiting for each answer needs no guard, but allows one write for each round trip. A drag, or typing on a slow link, would fall ever further behind.

**Cost.** Guard 235 belongs to version 10, so until a cluster speaks that, only the sending is in order. An attempt with the guard misses the leader's path for plain attempts. A write waits for an earlier one that is held up, and is refused if that outlasts its deadline. The client keeps an entry for each key that is being written.

**Test.** `write-order.test.ts`, whose tests of updates that are held up failed before the fix, and `FollowsTest`. Its test of an unopened share whose first fetch is held up is expected to fail.
