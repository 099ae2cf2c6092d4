# A reader of all shares changed gateways, and its view stood still for 37 s

Reports: none. Harm: hang. State: partly fixed.

**Found by** a run of full `peak` on 46 machines. Its leader froze in the 20th second, but that was not the cause.

**How it showed.** One view stood still from about the 2nd second to the 39th, and 0.1% of all commits were seen that late.

**Cause.** We infer it from the gateways' heaps, sockets and threads, as clients log no moves.

1. Another reader was referred for the sake of load. Its next gateway began to copy all 400 shares, at the 32 MB/s that a busy store hands out to all together. The reader gave up after 10 s, and the copying went on for nobody. Later a second gateway began the same.
2. The first reader's gateway lost half of a core to its host, probably for over 0.4 s on end. The reader took the first neighbour that answered, which was the one that was still copying. A frame needs all the shares, and that copy took 47 s.

**Fix.** A gateway tells a process whose shares take over 256 MB that it is dear to move. It waits out a silence of a second, and only a slow gateway or a store refers it.

A later run had such a stall of 94 s all the same. The gateways that copied all shares had default heaps of 2.9 GB, of which 2.5 stayed live, and they collected every two seconds. So a gateway's default heap is now half of its machine, as a store's is.

A third had one of 42 s. Reading the code showed three more ways there, and all are mended:

- A process that had left a stalled gateway never looked back, though that had its shares for ten more seconds. It now asks it until the next has sent a frame, and returns if it is ready first.
- The next gateway counted only the shares that it had copied so far. So it told the process that it was no longer dear to move, and could refer it to a third. It now expects the others to be as large.
- [Copies were slow.](../decisions/gateway/fast-copies.md) They now take under half of the time on a starved machine.

While shares waited for their copies, their entries also kept whole pieces of the feed alive, which nothing counted. That gateway's heap of 3 GB held 2.3 after a collection, and about 1.9 once it had all copies. Such an entry is now copied out of its feed, and counts with its objects.

A fourth run showed the same wait for ordinary processes. About 200 of them, with 5 or 17 shares of 2 MB, left a frozen gateway within a second, and their views then stood for up to 5.4 s while its two neighbours copied some 20 shares each. So a gateway now [bridges](../decisions/gateway/bridges.md) that time: it fetches the entries since a waiting view from a replica's feed, and makes frames of those until its copy has come. With 165 MB on a starved machine, the view of a reader whose gateway froze stood for 1.1 s, against 3.9 s before.

**Cost.** A process that is dear to move leaves a frozen gateway 0.6 s later. A reader that stays displaces some of its gateway's other processes, and in [a model](../decisions/gateway/what-a-lane-pays-for.md#what-was-not) the median gateway then held 70 shares, not under 60. For bridges, a replica reads the last seconds of its feed again, at most once in a tick for each gateway, and only while views wait for copies. Version 12 has two more messages between servers. The port has not been run with bridges.

**What is left.** The view still waits for the copy if the frame needs the objects, or the entries are not to be had. The first is so for a range between keys that have a form, such as records, as the gateway checks the share's other keys with each frame. The second is so if the view is over 10 s old or older than the replica's feed, if the share has just moved or its last move was called off, and if the gateway is short of memory.

**For users.** If a process loses its gateway and the next one lacks its shares, its view may stand still until that has copied them, which takes seconds for some hundred MB. That happens only if it has opened a range between keys that are records, or has been away for over 10 s, or one of its shares has just moved or had its last move called off, or the servers are short of memory.

**Test.** `ReaderOfLargeSharesTest.soDoesThatOfAReaderOfARangeBetweenRecords` is expected to fail. For what is mended, the rest of that class, `BridgedViewsTest`, which fails without bridges, `CountedHeapTest`, `CopiesTest`, `DearToMoveTest`, `ConnectionTest.aProcessThatIsDearToMoveWaitsOutAShortSilenceButNotAFrozenGateway`, and their twins in `routes.test.ts`.
