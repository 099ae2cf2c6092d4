# A store's background, out of the leader's way

**Status: current.** It changes no stored byte and no message.

## The problem

On real machines the bad seconds of `peak` came from the leader's collector, from checkpoints and from copies for hubs. The objects' thread took half a core on every store, and a restart took 17 s. With the default heap the port's group split.

We had thought that the collector marked 4.5 million objects in trees. The objects were in pages already, and the heap had 1.2 million: a page and a boxed number for each dozen records, and the trees of remembered deletes. The causes were these:

- A checkpoint froze all shares, so within seconds nearly every page was copied, and the collector later had to move the copies.
- A page of seven containers was built anew for almost every key that came to it.
- Each delete entered a tree, and left it a minute later. That was 30% of the objects' thread.
- Each chunk of a copy made the leader's thread catch up with the objects' thread, and froze the share. That was 11% of the leader's thread.

## How we measured

[PortLoad.java](quiet-background/PortLoad.java) puts the port's data and ordinary calls on [one store with four cores](quiet-background/bed.txt). [ObjectsCost.java](quiet-background/ObjectsCost.java) runs the objects' thread alone, with several builds in turn in one JVM. The machine had a load of 50 to 130 on 32 cores, so only threads' processor times mean anything.

## The roofline, and two designs

| ns for a commit, in the last three rounds | | Garbage, bytes |
|---|---|---|
| Small pages, and deletes in a tree | 4,303; 4,892; 5,071 | 900 |
| **Large pages, and deletes in a queue** | 3,269; 3,728; 3,812 | 570 |
| A bare hash index over a slab | 836; 897; 906 | 0 |

**The slab is four times as quick, and we did not choose it.** It has no order, no versions and no remembered deletes. Ranges, lists and copies need order, and hubs and trial runs need versions that nobody has to give back. Those would have to be built beside it, which is a second structure for the same objects, in code that decides commits. What it could still gain is about 0.15 cores on each store.

What is left of the gap is spread evenly. A third is waiting for the index, the page's slots and the record, a fifth is finding the places of new keys, and the rest is the change itself on a warm cache.

## What changed

| Change | Gain |
|---|---|
| **Pages hold up to 32 records or 12 KB** in stores, use their holes again, and share their boxed numbers. Hubs keep small pages, as they freeze at each fold | With the next two: 0.5 million live objects for 1.2, and a mark of 84 to 95 ms for 230 to 300. The three were not measured apart |
| **Deletes wait in a queue** with a hash table, and enter the tree only when a range or a frozen copy needs their order | Forgetting takes 2% of the objects' thread for 11 |
| **A checkpoint takes an image** (`ShareImage`). A write sets the old record aside, and copies no page. The reader freezes a share for one chunk at a time. It has the very bytes of a frozen copy | Copied pages were a tenth of a store's garbage, and are now none |
| Prefetching in shorter loops | 3,379; 3,447; 3,463 ns for 3,788; 3,955; 3,969 |
| The history is packed in one pass | 2.3 and 2.4 µs a commit for 2.7 to 2.9 |
| **A checkpoint is written three times as fast as the log grows,** between 32 and 128 MB/s, unless somebody waits or the heap is tight | The port's takes 18 s for 7. **A restart replays 170 MB more for that** |
| It overwrites the file of the last but one | On real machines half of that thread was the first touch of new pages of the cache. Here a GB takes the kernel 0.35 s for 0.55, and direct I/O 0.2, which would make a restart read from the disk |
| **Hubs copy from the follower that feeds them,** and the objects' thread cuts the chunks | Not measured by itself |

| On one store, µs a commit | Objects | Collector | Checkpoints |
|---|---|---|---|
| Before | 6.2; 6.4; 6.0 | 0.86; 1.33; 0.88 | 1.25; 2.05; 1.39 |
| After, without the shorter loops | 4.6; 4.7 | 0.18; 0.22 | 1.63; 1.28 |

A third run of the new build failed, as its client could not open 360 shares in time while the store restarted. Each run had one or two checkpoints, and none had an old file to overwrite, so the last column shows no gain. Sorting the kept records was a seventh of that thread, and has been made cheaper since.

On real machines, with the first three changes and the checkpoints' pace, the objects' thread took 0.27, 0.47 and 0.28 cores for 0.43, 0.38 and 0.42, on other hosts. A cycle of the collector took about 0.4 s for 0.8 to 1.2, and the ordinary p50 no longer showed cycles or checkpoints. In a later visit, with all but the last two changes to the objects, a store's objects took 0.32 to 0.34 cores, its history 0.16 to 0.18, and its checkpoints 0.06 for 0.15. There a cycle still made the worst seconds while the host withheld a core.

**The disk's goal of 40 MB/s is missed.** Each store wrote 56 to 59, and up to 70 while it still filled new files for the log. [The floor](packed-history.md#the-roofline) of log and history alone is 37.

## The default heap

The account takes 2,870 MB for the port under load, and a group splits at 40%. A store that other machines can reach now takes half of its machine, up to 12 GB, so on 24 GB the port takes 24%. The threshold is as it was. A server on loopback keeps a quarter, so that three fit on one machine.

## The restart

**Touching the heap took 4 to 10 s of a start on real machines,** since the hosts take freed memory back. The JVM used half of the cores for it, and now uses all. It then took a second. Touching it in the background would gain that second, but needs the heap's address and native calls.

Shenandoah also ran five cycles in a row during the replay, and again after each requested collection, while it "learned". It now does so only if 65% of the heap is in use.

A replay gathers 16 MB of log, and applies that share by share. Windows of 64 MB, or of the whole log, gained no more. Loaded deletes now enter the queue.

| 798 MB of checkpoint, and up to 190 of log | Loading and replaying, core-seconds | Until the first commit, s |
|---|---|---|
| Before | 7.3; 7.1; 6.4 | 8.2; 9.0; 7.8 |
| After | 4.0; 3.9; 5.0 | 7.1; 7.3; 6.1 |

On real machines the stores then listened after 3.5 s for 6 to 8, led after 9.3 for 14, and **committed after 11.5 for 17.** Their checkpoints were loaded after 5.7 s. In the 3.5 s that followed, only TLS and the compilers ran. Addresses took turns for each step of a handshake, there were 45 of them, and a handshake between servers has about ten steps. We infer that the election waited for that, so a handshake that has begun now goes first. That gained nothing, and [clients now wait](parallel-restart.md#clients-handshakes-wait-for-the-election).

**The goal of 6 s is not reached.** Compilers and the warm-up now take more than the data does. Without the warm-up the first commit came no sooner, and neither did it with only one of the two compilers.

**Large pages cost more wherever a store does freeze a share:** in a share with a busy list, whose places are tried on a copy, and during a move. The first write to a page then copies up to 12 KB for 2.5. We have not measured that.

## What did not help, or was not built

- Pages of 16 records, prefetching 64 keys at a time, and no lock for each change were each within 2%. Gaps of a fifth save a third of the garbage and 3% of the time, for more heap.
- Records' places in the index would spare three lines of memory for a change, but each new page would have to correct them.
- The log since the last checkpoint is as large as the objects, and stays in the heap. Reading it back from the disk would nearly halve the live heap.
- A returning replica still gets its checkpoint and its log from the leader. In two visits its return hardly showed in the rate of commits, though in one the p99 rose for two seconds.

## How it is checked

`ShareObjectsTest` compares images and stretches with frozen copies byte for byte, also with a second thread, and `ParallelReplayTest` a replay with the commits in their order. Seven faults were planted by hand. Three survived at first, and the tests were sharpened until none did. `FollowersFeedTest` has the copies.
