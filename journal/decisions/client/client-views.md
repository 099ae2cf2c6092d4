# How a process keeps versions of its shares

**Status: current.** [cheap-deliveries](cheap-deliveries.md) has later changes to folds and tails.

## The problem

A process applies every frame, while any thread may read any snapshot for as long as it likes. A held snapshot may pin
one old copy, never a chain that grows. Collections need ordered scans, and a transaction needs a private fork to read its
own writes. Hundreds of clients share a JVM in the benchmark, so their copies are mostly not in the processor's cache.

## Options

- **Tree:** the kernel's copy-on-write B+ tree. A frame edits a private version, and publishing it is one write of a pointer.
- **Hash table with undo records**, as in Kafka's controller: the newest value of each key, and behind it the older ones,
  cut off once no reader needs them. It has no order, so it could not serve scans without a second structure.
- **Skip list with undo records:** the same, ordered.

[`client-views/Versions.java`](client-views/Versions.java) has all three. Shares hold 12,500 objects of 32 or 256 bytes. Times
are CPU time of the one thread, best of three, and include making the key and the object. The machine was busy (load 20 to
40 on 32 cores) and the three ran side by side; an earlier run differed by up to a factor of two, so only large gaps count.

| ns per object | Tree | Hash | Skip list |
|---|---|---|---|
| 4 shares: apply, 1 change a frame | 421 | 626 | 2,249 |
| 4 shares: apply, 10 a frame | 291 | 836 | 2,364 |
| 4 shares: get | 348 | 750 | 2,577 |
| 4 shares: scan | 12 | 79, unordered | 68 |
| 400 shares: apply, 1 a frame | 2,203 | 965 | 10,334 |
| 400 shares: apply, 10 a frame | 1,721 | 904 | 8,480 |
| 400 shares: apply, 1,000 a frame | 616 | 728 | out of time |
| 400 shares: get | 3,139 | 1,773 | out of time |

| Live memory, MB | Tree | Hash | Skip list |
|---|---|---|---|
| a console's 50,000 objects | 8.6 | 13.7 | 13.3 |
| with a snapshot held over 1 million changes | 16.5 | 198 | 198 |
| over 2 million | 16.3 | 380 | 379 |

## The first choice

The tree, until [packed pages](#packed-pages) replaced it. Out of cache the hash table is about twice as fast, which is a real cost. But undo records grow for as long as a
snapshot is held. They could be thinned to one per key and held snapshot, which was not built: it needs to know which
snapshots are alive, and so an API in which each must be closed. The tree leaves that to the collector, and gives order,
forks and the difference between two versions for nothing. A slow watcher's catch-up is that difference.

We had expected copying a path for every small frame to be the tree's weak point. It is not: out of cache, a plain `get`
costs as much as a change. What costs is the misses on the way down.

## Packed pages

The tree made `peak --scale 0.25` fail on one machine. In a profile of a driver at half that size, applying changes was 33% of the CPU and the collector's threads were 41%. A change replaces a leaf, so within
seconds nearly every leaf of every copy is young, and each young collection walks a pointer for each object. No tuning of the descent would touch that.

[`client-views/Copies.java`](client-views/Copies.java) has the rivals. One thread keeps 400 copies of 12,500 objects, patches 6 objects of one copy after another, and publishes a version each time. These are single
runs, ten side by side on a quiet machine, with 4 GB of heap. A change is the CPU time of the whole JVM.

| | Change, Shenandoah | Change, G1 | Get, G1 | Heap + outside, G1 | Snapshots |
|---|---|---|---|---|---|
| The tree | 2,102 ns | 1,207 ns | 1,010 ns | 834 MB | free |
| Objects packed in pages of 4 KB, copied on write | 4,008 | 4,127 | 993 | 831 | free |
| **Pages, and a tail of changes with a hash index** | **739** | **840** | 1,911 | 1,061 | free |
| The tree, with values appended to blocks off the heap | 2,478 | 1,887 | 1,582 | 179 + 2,600 | free, but sparse blocks would need compacting |
| The tree, with values off the heap and overwritten in place | 1,520 | 1,489 | 942 | 174 + 725 | none |

We chose pages with a tail. Applying a change is an append and one write to the index, after which any read finds it. A patch is merged when its object is read, or when the tail is folded.
A snapshot is a length of the tail, so it still needs no closing. **The price is a cold read that takes nearly twice as long**, and a quarter more memory. In `peak`, changes outnumber reads about ten to one.

We had expected overwriting in place to be the floor, and to have to give up free snapshots for it. It is slower than the tail, as it still descends to a cold object for each change. What pays is
visiting the pages in order, once for many changes.

It took three steps, each a single run of `peak --scale 0.25` on a quiet machine:

| | Drivers' cores | Of those, collecting | Unfinished | Worst visible p99 |
|---|---|---|---|---|
| Pages and a tail of 256 KB, folded as decoded `Change`s | 13.5 | 3.9 | 2,941 | infinite |
| Folded without decoding, 512 KB, and grown by copying instead of folding | 9.2 | 0.8 | 0 | 385 ms |
| The same, with [a collector of one generation](../host/collector.md) | 8.6 | 0.2 | 0 | 104 ms |

So the structure alone rescued nothing: the first fold made about ten short-lived objects for each change.

- **Scans** need order, so a reader folds the tail for itself. A share that is scanned therefore keeps a tail of 2 KB, and pays nearly the price of pages alone.
- **Hot objects** would grow long chains of patches. Every eighth is stored as the whole object.
- **Copies that fill at the same rate** would fold at the same moment, so each one's first fold comes early by a random part.

## What one connection can carry

[`client-views/Ceiling.java`](client-views/Ceiling.java) gives one client a stand-in gateway that commits everything: 400 shares,
2,048 transactions in flight, each reading and patching three objects. Bodies run, and attempts are encoded, on a pool. The limit
is the client's one loop. These runs were back to back on a very busy machine (load 70 to 95), with the profiler on:

| | Commits a second | Loop CPU per commit |
|---|---|---|
| The loop looks up every read again, to see if the attempt is doomed | 53,000 | 18.5 µs |
| The body's thread does; a busy loop only when a table of its own commits gives cause (`Doom`) | 70,000 | 13.9 µs |

The aim was 150,000, and it is not met under these conditions. A quiet machine has not been measured. Half of what is left is
applying the three changes to cold trees. Shares are independent until the frame ends, so a large frame could be applied on
several threads; that is untried.

With packed pages, on a quiet machine and against real servers, the loop takes about 10 µs a commit in `moves` and is 62% busy at 63,000 a second. Applying frames is 29% of that, ending calls 16%, and
placing attempts 18%. Most of the rest is waiting for objects that another core has just written. Handing work on in smaller pieces, to overlap the stages (32 results at a time to the executor, 64 attempts to a packet), gave
66,167 commits a second against 69,701, and was dropped.
