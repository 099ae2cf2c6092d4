# Logs and feed tails have no limit for the server, and one `grow` kills all stores

Reports: L9 H2. Harm: crash. State: fixed.

**Found by** the tester of load, and by the reviewer of the host.

**How it showed.** A server with 64 groups and next to no data died after a gigabyte of overwrites. `hawser grow --groups 256` killed three servers of 512 MB within 2 s, and again at every start.

**Cause.** Each replica set aside 2.5 MB, and kept up to 32 MB of log and at least 8 MB of feed, however many there were.

**Fix.** The logs of a server now share 8% of its heap, and its feed tails 6%. What an empty replica sets aside counts as data. Heartbeats carry each heap's room, and `grow` is refused if it would take a store to 40%. `init` checks its own server's `memory`, and the balancer adds groups only while all stores are roomy.
A store whose empty replicas alone would take 70% of its heap starts none but the directory's. It is not ready, and its log and `status` say what `memory` it needs. It does not start as many as fit, as its full heap would then stop the writes of all groups.
This counts no data. A store that is restarted with less memory than its data takes cannot run. If its checkpoints take a third of the heap, it says before it reads them what `memory` it needs. Data that is only in the log, or in very small objects, can escape that notice.

**Cost.** Small heaps with many replicas checkpoint more often, and their hubs and followers can resume only after shorter absences. Heartbeats are a few bytes longer for each replica.

**Test.** `BoundedMemoryTest.theLogsAndFeedsOfManyGroupsFit` and `theReplicasOfManyGroupsFit`, which both failed before the fix, and `CommandsTest.initRefusesMoreGroupsThanFitIntoTheHeap`.

**Review.** A second person reran both first reproductions on real servers. The server with 64 groups had at most 592 MB live of 2 GB, through the 852 MB that a busy machine wrote in the time allowed. `grow --groups 256` was refused, and no server died. The test of `init` failed with its check taken out.

They found one more road: `init --groups 256` on a server of 2 GB was accepted, and the two other founders, of 512 MB, died of `OutOfMemoryError` within 9 s. `BoundedMemoryTest.aFoundingStoreWithLessMemoryThanTheOthersOpensNoMoreReplicasThanFit` was its expected failure, and now also demands the advice, a commit, and a recovery. On real servers both small founders now stay up, and `status` names the memory that they need.

A third person restarted a real store with 220 MB of objects and 256 MB of memory. It ended with nothing but the JVM's `OutOfMemoryError`, and served again with its old memory. It now gives the advice above first (`ShrunkenHeapTest`, which failed before, and also counts the objects afterwards).
A store that is too small for its replicas can be removed (`BoundedMemoryTest.aStoreThatIsTooSmallForItsReplicasCanBeRemoved`).
