# After a failover, typed text ends as an earlier keystroke

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A page saved each keystroke by `update`, while the leader was killed or paused. All calls committed, but in another order, so the last letters were lost. Release 0.4.0 does the same. No document promised that order, but the guide to TypeScript relied on it.

**Cause.** [Two](a-later-typescript-write-overtakes-a-put.md) [fixes](a-short-stall-lets-a-delete-overtake-its-put.md) had ordered only the first sending. An attempt that was lost, denied or sent by another way fell behind later ones. One refused question to a leader made a call give up its place. And while the view stood still, new bodies ran ahead of those that waited for room.

**What was tried.** In bf50a55e a call held its place among the writers of each key until it ended. It was sent once the call before it had been, with a new guard that named that one. The leader abandoned it unless that transaction had committed, and it was then sent again. The tester's script then found no wrong text in an open share, but twelve in an unopened one. There the first run ends to fetch the map's type of key before it has written anything, so the call has no place yet.

**Why that was undone.** The tester of the fix started 3,000 calls that each updated one common entry, on a link of 50 ms. One attempt that arrived out of order had all behind it abandoned. After four such waves each call waited for the one before it to end, and 2,500 were refused at their deadline. Without the fix all commit within 2 s. That takes no fault and breaks a promise, so it was the worse bug.

**Fix.** The client sends a key's writes in waves, and the last only after the others have committed. [The design](../decisions/client/order-of-writes.md) needs nothing of the servers. Java's asynchronous calls had the same bug, even without a fault, since their bodies run side by side.

**Test.** `write-order.test.ts`, `WriteOrderTest` and `TypedTextTest`.
