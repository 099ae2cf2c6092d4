# What a commit costs a store

**Status: partly replaced.** Objects are now kept as [one-log-store](one-log-store.md) says, and replicas apply effects ([one-log-effects](one-log-effects.md)).

Applying a commit now takes about a quarter less time, and a checkpoint makes a quarter of the garbage. **In a whole cluster on one machine that comes to only 4% of the stores' threads, which is within the runs' spread.**
The rest of their time goes to packets and to what each batch costs, and neither has changed. The live heap fell by 6%.

## The problem

Under full `peak` on real machines, a leader's thread was 50 to 69% busy with 10,000 commits a second, and a follower's about 20%. When a host was slow or a collection ran, every latency exploded.
A flight recording of 25 s on one of those stores showed this:

- **Trees took about 70% of a follower's samples, and 42% of a leader's.** Decoding the same commits took 1.6% of the follower's. So the time went to waiting for memory: a look-up follows about ten pointers,
  each to another page of a heap of 10 GB. Whoever touched a key first paid, and that was mostly `Effort`.
- **The stores' threads allocated 215 MB a second, and the checkpoints' thread 106.** Three quarters of the latter came from growing a new writer for each chunk.
- **Marking took 1.2 s of each young collection.** Of 7.8 million live objects, 2.5 million were records that held only a time and a pointer, and 0.9 million belonged to remembered deletes.

## How we measured

[`StoreCost.java`](store-cost/StoreCost.java) runs a leader and its followers in one thread, without sockets, Raft or disks. It has a sixth of `peak`'s data, that workload's ordinary transactions within one group,
30 to a batch, and 20 hubs. The machine was busy with other work, and separate runs of one build differed by 30%. So we loaded three builds into one JVM, let them take turns of 2,000 commits, and took the thread's processor time for 500,000 commits.
Two copies of one build then differed by 1%, and whichever came first seemed about 3% slower. Figures can be compared only within one line.

## What we tried

| Change | Leader, µs a commit | Follower, µs | Kept |
|---|---|---|---|
| Less garbage, with a step of the feed [parsed once](../../../server/cluster/src/main/java/dev/hawser/server/peers/FeedEntries.java) | 14.4 to 13.2 | 9.6 to 9.5 | Yes |
| **Prefetching a batch's keys together** | 13.2 to 11.2 | 9.5 to 7.6 | Yes |
| Times in the leaves, and one tree of deletes | 10.3 to 10.1 | 7.1 to 7.0 | Yes, for the collector |
| A feed's filter and tail in arrays, not boxed numbers and a `TreeMap` | 9.8 to 9.2 | 6.9 to 6.6 | Yes. Half of that may be the order |
| Prefetching the ledger's blocks too | 9.0 to 8.8, and in another order 8.7 to 8.7 | 6.4 to 6.1, and 6.2 to 6.1 | No |
| Hand-made comparisons of a key's prefix and head | 9.0 to 8.7 with both; 8.7 to 8.9 with the head alone, which ran first | 6.4 to 6.2; 6.2 to 6.3 | No. A plain loop is also slow on long keys |

**Prefetching** (`Prefetcher`, `Lookahead`) takes up to 128 keys down their trees together, a level at a time, before their commands are applied. The waits for memory then overlap. It adds a walk for each key, and still saves a fifth.
It only reads, so the rules in `safety` are as they were. Hubs use it when they fold a tail. A batch of one commit gains nothing.

**Times in the leaves** replace a record for each object by an array for each leaf. Each node also knows the oldest time below it, so old deletes are found without a second tree that is ordered by time.

**Garbage.** A checkpoint uses one writer for all its chunks: 8,600 bytes for each commit became 2,000. A patched object is measured before it is made, an append of one entry is no longer copied again, and a courier keeps enough writers for 20 gateways.
With the feed's change, the leader's 9,000 bytes for each commit became 4,800. The follower's 2,200 stayed, as the harness's patches never changed a size.
With all this, 1.4 million commits in a heap of 3 GB took 22 young collections where they had taken 34, and 13.5 s of the collector's time for 31.8 (one run each, with generational Shenandoah).

Two more were tried once each, and dropped:

- **BoringSSL** in place of the JDK's TLS, in a real cluster at 1,500 commits a second. The stores' threads took 401 µs for each commit against 398, and the lanes 207 against 194. It saved a third of their garbage, which is not worth a native library.
- **Tenuring after one collection.** Young marking took about half as long, but there were more collections, and 20.8 s in all against 13.5.

## The total, in a real cluster

`peak --scale 0.25` with TLS, three groups and one separate gateway, on a quiet machine of 32 cores. Three alternated pairs of 253467bb and fe3a61b7, which also has that hour's other changes.
Each figure is the sum over all servers for one commit, during 40 s.

| | Before | After | Medians |
|---|---|---|---|
| Stores' threads, µs | 164, 174, 176 | 167, 158, 169 | −4%, within the spread |
| Their garbage, KB | 19.8, 20.4, 21.1 | 18.7, 17.8, 18.9 | −8% |
| Checkpoints' thread, µs | 11.5, 6.1, 8.3 | 6.3, 5.7, 5.5 | −31% |
| Its garbage, KB | 10.9, 8.6, 12.1 | 3.1, 2.9, 2.9 | −74% |
| Collectors' threads, µs | 10.9, 10.1, 12.4 | 11.3, 12.0, 11.1 | none |
| Lanes, µs | 208, 218, 223 | 220, 208, 220 | none |
| Hubs, µs | 17.5, 18.8, 19.3 | 19.3, 18.2, 19.5 | none |
| Live heap at the end, MiB | 1,878, 1,961, 1,929 | 1,820, 1,816, 1,803 | −6% |
| Worst visible p99, ms | 184, 154, 254 | 250, 140, 187 | none |

We had expected much more. There a leader takes about 100 µs for each of its commits, of which the trees can be only a small part. Rounds are short on one machine, so we suppose that batches are small, and that what each batch costs outweighs all else.
We have no pair of runs on real machines that differ only in these changes.

## What is left

- **Packets.** In a profile at 1,500 commits a second, a leader spent 18% in `send`, 15% in TLS, 7% in `epoll` and 4% in `recv`. A lane spent 29% in `send` and 20% in TLS. Only fewer packets would change that much.
- **Four walks for each key:** to prefetch, to count the effort, to validate and to write. The last three find their nodes in the cache, and each took 6 to 8% of a follower's time. The count of effort is a part of the log's format, so its walk cannot simply be left out.
- **The heap** is still mostly the objects' own arrays, and the log since the last checkpoint. Packing objects into [pages](../client/client-views.md#packed-pages), as the client does, was not tried.
- **The gateways' lanes and the Java client** were not changed.
