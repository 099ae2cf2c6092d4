# How a process keeps versions of its shares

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

## The choice

The tree. Out of cache the hash table is about twice as fast, which is a real cost. But undo records grow for as long as a
snapshot is held. They could be thinned to one per key and held snapshot, which was not built: it needs to know which
snapshots are alive, and so an API in which each must be closed. The tree leaves that to the collector, and gives order,
forks and the difference between two versions for nothing. A slow watcher's catch-up is that difference.

We had expected copying a path for every small frame to be the tree's weak point. It is not: out of cache, a plain `get`
costs as much as a change. What costs is the misses on the way down.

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
