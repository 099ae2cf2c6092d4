# Many hubs with eight pulls each never end a copy, and commits stop

Reports: none. Harm: hang. State: fixed.

**Found by** a tester who read [the change to faster copies](../decisions/gateway/fast-copies.md), before any release had it.

**How it showed.** In the simulation, forty gateways each opened 240 shares of one group, of which sixteen had 1 MB. The stores' links carried 8 MB a second. After 15 s the stores had sent 657 MB, no large copy had ended, and a writer's commit ended as unknown. With two pulls each, as in 0.5.0, all copies ended in 95 s, and no commit waited for over 0.8 s.

**Cause.** A hub took eight pulls because its own queue was long, whatever the replica could carry. A chunk then waited for longer than the hub's patience, so the hub began again, and added to the queue. The 320 pulls were also more than the replica's table of 256, which drops a copy of any hub that has over two. We did not time the two apart.

**Fix.** A hub earns each pull beyond two with a chunk that comes within 50 ms, and loses one with a slower chunk. That run now goes as it does with two.

**Cost.** A gateway that is over 50 ms from the stores pulls two shares at a time, as in 0.5.0.

**What is left.** Two pulls each can do the same, with four times as many gateways or a quarter of the bandwidth. That is reasoned, and would be so in 0.5.0 too.

**Test.** `DearToMoveTest.aLongQueueOfSharesIsCopiedSeveralAtATimeIfChunksComeQuickly`. The whole story is [`ManyCopies.java`](../decisions/gateway/fast-copies/ManyCopies.java), with `40 16 100 8000000 120`.
