# What a message, a batch and a thread hop cost

**Status: current.**

## The problem

Under `peak`, socket calls, wake-ups, Netty and the log's threads were 55% of the servers' time. A lone commit took 1.7 ms, and the prototype's 0.7. And at 250,000 moves a second the log is 100 MB a second.

[LogCost.java](transport/LogCost.java) runs replication alone, and [FrameCost.java](transport/FrameCost.java) a lane's writes alone. [threads.py](transport/threads.py) shows the servers' threads under a benchmark.
Unless it says otherwise, a figure is from four cores of a machine with a load average of 25 to 60. **The same code's processor time moved by a factor of two from minute to minute,** so trust the counts of bytes, and the comparisons within one run.

## One commit, by its system calls

We traced all system calls of all processes with `perf`, under one writer, once the compilers had calmed down. This is a usual commit of 0.88 ms, before any change, in µs.

| Client to lane | To the leader | To a follower | To its log | Write and fsync | To the leader | To the lane | To the client | To a worker, and back |
|---|---|---|---|---|---|---|---|---|
| 55 | 70 | 90 | 55 to 90 | 220 to 310 | 40 | 85 | 75 | 160 |

No timer is on the path. Each of the nine wake-ups costs its waker 15 µs, and the path 40 to 75. **The first 20 s were two to five times slower,** as a lone writer runs each method so seldom that it is compiled late. So a short run measures the compiler.

| Considered | Would save | Why not |
|---|---|---|
| A follower's loop syncs the log itself | 60 µs | Followers now feed gateways, which a slow disk would stop |
| Direct I/O | 10 to 15 µs | See below |
| Threads poll | [Up to 400 µs](../store/lone-commit.md) | It took six cores, and was deleted for that |

## Replication

| For a batch of 200 KB | Before | After |
|---|---|---|
| Garbage of the leader's loop, beside the command | 805 KB | 6 KB |
| Of a follower's loop | 601 KB | 404 KB |
| Of each log's loop | 411 KB | 0 |

An append is now a head and the command's own array, and the log lays a flush out within the buffer that it was encoded in. A follower still reads a message into one array, and copies the command out of it.
**We could not show a gain in processor time through the noise.** Before, in the calmest run, such a batch took 466 µs of the leader's loop, 150 of a follower's and 210 to 230 of each log's. For 500 moves that is 1.4 µs a move on the leader's server and 0.7 on a follower's.
In a busy minute it was twice that, before and after. Over a third of the leader's part is the kernel's `send`, and MicroRaft a twentieth, so the library stays.

- **Eight appends in flight, not two.** An urgent entry no longer waits for two ordinary ones' answers. Large appends still go two at a time.
- **A leader counts the synced part of its log.** MicroRaft's task for that counts the whole log, so we ran it only when all was synced. With batches in flight that is seldom, and a commit then needed *both* followers.
  Now the task runs at once, and acknowledgements are held back as they already were for four voters. With 20 KB every 0.4 ms and one follower's disk 5 ms late, a commit's p50 went from 1,031 to 427 µs in one pair of runs, and from 659 to 563 in another.
  With like disks it went from 591 to 619. The price is that every commit's safety now rests on `maxAdmittedIndex`. Two tests in `RaftTest` fail without that bound, **but 600 storms did not.** So we also ran storms with a check that each commit was on a majority's disks:
  22 of 200 failed without the bound, and none of 5,000 with it.
- **Notices of a commit go at once while followers feed,** even to a follower that has not acknowledged. We first wrote them before the leader applied the batch, but they would then part from the votes, and a follower send each gateway two packets for one.
- **Nothing waits for the next pass.** A loop whose pass had run out of time read all its sockets before it wrote what it had queued. Now it writes first, and an append is written within `propose`. This was not measured by itself.
- **A replica rests between checkpoints.** With 60 MB of state, one was due every 32 MB of log, so `moves` would have written more checkpoints than log. They took 12 µs of each commit's 98. They now take about an eighth of the time at most, where the heap has room.
  The price is a longer log: up to 512 MB more in the heap, on the disk, and to replay after a restart. This was not measured by itself either.

Our first buffers for the log were two, and were kept for ever. Two stories of small heaps failed. Now there is one, which goes when the log is quiet.

### Not built

Three threads wrote and synced at once, in turn in each way. These are the second's median time and each one's processor time, in µs.

| Bytes | Page cache and `fdatasync` | `O_DIRECT` and `fdatasync` | `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|
| 512, or a block | 398; 90 | 387; 77 | 382; 75 |
| 32 KB | 370; 81 | 388; 72 | 377; 67 |
| 200 KB | 510; 128 | 536; 81 | 529; 78 |

- **Direct I/O** would so save 0.1 µs a move and no time, for aligned buffers and a second path for file systems that lack it.
- **Another congestion control.** We suspected BBR's pacing, as we had [once before](../store/hot-handoff.md). At a round trip of 1.5 ms, 30 KB every 2 ms committed in 2.29 ms with BBR and 2.27 with CUBIC, and in 2.37 and 2.27 with packets of 1,500 bytes.
- **A thread that sends for the leader.** Sockets were only 5 to 7% of the leader's loop under `moves`. That will change as the rest gets cheaper.

## A frame's write

Four fifths of a plain write are in the kernel, which on loopback includes the receiver's TCP and its wake-up. We had blamed the rest on copies, but it was cache misses: a lane comes back to a channel every 20 ms, and the pipeline has over a dozen objects.
`DirectWriter` copies a frame into one warm buffer, encrypts it if need be, and calls `send`. Whatever cannot go at once takes the pipeline as before.

These are µs of the lane for a frame of 4 KB. In each run, the three ways took turns on 300 links each.

| | Copied, queued and posted | Through the pipeline at once | Direct |
|---|---|---|---|
| Plain, two runs | 16.1; 16.2 | 14.8; 14.7 | **12.6; 12.7** |
| TLS, two runs in a calmer minute | 17.0; 19.0 | 16.2; 17.7 | **13.3; 14.5** |

WebSockets and the links between servers still use the pipeline. **BoringSSL** (`netty-tcnative`) in place of the JDK's TLS cut the garbage from 1,475 to 235 bytes a frame, but took 25.0 and 24.0 µs against 25.8 and 24.2. That is not worth a native library.

## An idle server

Shenandoah's control thread woke 820 times a second in each JVM, for 1.4% of a core. It now wakes 100 times, for 0.4%, and so may begin a cycle up to 10 ms later. What is left is about 4% of a core for each server.
Over half of that is the control loop, whose ticks and heartbeats run on cold caches. Loops that have no replica start no thread.

## The collector and the compiler

On 46 machines, with its loop saturated, the leader's 26 collections paused it for 25 ms in all. Calls into the collector were 1.3% of that loop, and copying pages for a checkpoint 0.7%.
Nearly half of the checkpoint thread's time was the kernel clearing fresh pages of its cache. Overwriting the previous checkpoint's file might spare that, but would keep two on the disk, so we did not build it.

A profile does not show the barriers that are inlined. So [StoreCost.java](../store/one-log/StoreCost.java) ran in four ways at once, on one core each, three times. These are the leader's µs a commit in the fourth round of 300,000.

| | µs | Young pauses, or all pauses |
|---|---|---|
| Shenandoah with [less inlining](compiler.md), as shipped | 4.8; 9.8; 5.3 | under 0.2 ms |
| With the JVM's own inlining | 4.1; the others ran out of time, at 6.4 against 6.9 in the third round, and 5.5 against 6.7 in the second | the same |
| G1, with less inlining | 4.1; 5.7; 3.8 | 10 to 16 ms |
| Parallel, with less inlining | 4.4; 4.3; 4.4 | 14 to 40 ms |

So the barriers may cost a fifth of the leader's loop. We kept Shenandoah, since each of G1's pauses is two handoffs long, with a sixth of the port's data.
More inlining may gain a tenth, but is compiled later, and these runs are too short and noisy to reverse that choice. It is the next thing to try on many machines.

## What is not known

The lone commit has no fair comparison. Our one series on 32 cores met a host that withheld much time. Its only calm run took 0.91 ms at p50, with one lane, and the prototype 0.54 just before.
The disturbed runs, of old and new code with four lanes, made 260 to 300 commits a second, which is over 3 ms each. We did not separate the host from the number of lanes.
