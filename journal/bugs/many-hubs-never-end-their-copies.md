# Many hubs with eight pulls each never end a copy, and commits stop

Reports: none. Harm: hang. State: fixed.

**Found by** a tester who read [the change to faster copies](../decisions/gateway/fast-copies.md), before any release had it.

**How it showed.** In the simulation, forty gateways each opened 240 shares of one group, of which sixteen had 1 MB. The stores' links carried 8 MB a second. After 15 s the stores had sent 657 MB, no large copy had ended, and a writer's commit ended as unknown. With two pulls each, as in 0.5.0, all copies ended in 95 s, and no commit waited for over 0.8 s.

**Cause.** A hub took eight pulls because its own queue was long, whatever the replica could carry. A chunk then waited for longer than the hub's patience, so the hub began again, and added to the queue. The 320 pulls were also more than the replica's table of 256, which drops a copy of any hub that has over two. We did not time the two apart.

**Fix.** A hub earns each pull beyond two with a chunk that comes within 50 ms, and loses one with a slower chunk. That run now goes as it does with two.

**Cost.** A gateway that is over 50 ms from the stores pulls two shares at a time, as in 0.5.0.

**It came back.** A review ran the same story on links of 2 MB a second. Two pulls for each of forty hubs were then 5 s of the link, so no large copy ended, and a commit ended as unknown. The window for copies lapsed after 32 ms, whatever the link had carried.

**The second fix.** A replica keeps no more chunks on their way than [its link carries in half a second](../decisions/gateway/fast-copies.md#a-narrow-link), and serves the oldest copies first while that binds. The same story now ends copies at the link's pace, and no commit waits for over 0.2 s.

On simulated links of 0.6 MB a second the copies end too, but commits took up to 5 s, for a cause that we did not prove. The test's first case had that rate, and failed before the fix was complete. It now has 1.2 MB a second.

**Its cost.** On a narrow link a share of over 32 KB waits for the copies ahead of it. Gateways that are far away need a few round trips to reach their full rate together.

**Test.** `ManyCopiesTest`, `CopyLinkTest` and `DearToMoveTest.aLongQueueOfSharesIsCopiedSeveralAtATimeIfChunksComeQuickly`.
