# Logs and feed tails have no limit for the server, and one `grow` kills all stores

Reports: L9 H2. Harm: crash. State: fixed.

**How it showed.** A server with 64 groups and next to no data died after a gigabyte of overwrites. `hawser grow --groups 256` killed three servers of 512 MB within 2 s, and again at every start.

**Cause.** Each replica set aside 2.5 MB, and kept up to 32 MB of log and at least 8 MB of feed, however many there were.

**Fix.** The logs of a server now share 8% of its heap, and its feed tails 6%. What an empty replica sets aside counts as data. Heartbeats carry each heap's room, and `grow` is refused if it would take a store to 40%. `init` checks its own server's `memory`, and the balancer adds groups only while all stores are roomy.

**Cost.** Small heaps with many replicas checkpoint more often, and their hubs and followers can resume only after shorter absences. Heartbeats are a few bytes longer for each replica.

**Test.** `BoundedMemoryTest.theLogsAndFeedsOfManyGroupsFit` and `theReplicasOfManyGroupsFit`, which both failed before the fix, and `CommandsTest.initRefusesMoreGroupsThanFitIntoTheHeap`.
