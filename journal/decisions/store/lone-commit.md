# One commit, step by step

**Status: partly replaced.** Chains and polling were deleted: see [deleting-on-the-servers](deleting-on-the-servers.md). The code is in commit `1817023`.

## The problem

A lone writer waited 1.2 to 1.5 ms for durability, where PostgreSQL with synchronous standbys took 1.0 to 1.15. An fsync and two round trips explain less than half of that. We stamped the
machine's clock at two dozen points in all four processes, with every socket write and read, and read single commits' timelines.

**The machine was shared with other work, and its speed moved by half from one minute to the next.** So variants were switched every 200 ms within one run, and only those columns compare exactly.

## The steps

Medians in µs, for commits on one group, on 16 cores. The first column is an earlier run, in a slower minute. The other four are from one run.

| Until | At first | With pledges and small writes | Client, lane, logs and leader poll | **And the hub** | And followers' loops |
|---|---|---|---|---|---|
| the body has run | 143 | 69 | 76 | 73 | 85 |
| the client's loop has the attempt | 85 | 52 | 5 | 5 | 5 |
| the lane has it | 145 | 83 | 23 | 21 | 23 |
| the leader has it | 162 | 111 | 85 | 82 | 88 |
| its batch is proposed | 39 | 27 | 22 | 20 | 22 |
| a follower has it | 148 | 143 | 118 | 116 | 121 |
| that follower's log has written it | 119 | 94 | 35 | 32 | 34 |
| the fsync is done, and the leader has the answer | 450 | 368 | 312 | 307 | 328 |
| it is applied | 70 | 67 | 56 | 52 | 59 |
| the lane has the vote | 175 | 141 | 79 | 34 | 37 |
| the client has the verdict | 245 | 96 | 32 | 31 | 32 |
| **Durable, in all** | 1,879 | 1,324 | 916 | **834** | 900 |
| **Confirmed, in all** | 2,365 | 1,410 | 1,003 | **905** | 975 |

The path itself had no timer and no needless round, and the leader's fsync already ran beside the followers'. What we found was beside the path, or beneath it.

## Five rounds for nothing

The writer has shares of six groups open, and each logged an empty batch for every commit, so that the view could move. [Pledges](pledges.md) ended that.

## The page cache

Linux caches a file in pieces as large as the writes that made it, and we filled segments a megabyte at a time. A write of 600 bytes and its `fdatasync`, 1,500 times in turn on each file, on a busy disk:

| Median µs, by how the file was filled | 1 MB | 64 KB | 16 KB | 4 KB | `O_DIRECT` instead |
|---|---|---|---|---|---|
| One writer | 477 | 412 | 405 | 414 | 413 |
| The second of three | 610 | 543 | 529 | 539 | 541 |

`FileDisk` now writes 64 KB at a time. That is all that direct writes would gain, and it serves every commit under any load.

## Threads waking up

Ten threads wake in turn. Each costs its waker 20 to 40 µs and itself about as much, and then runs on cold caches. We saw no way to have fewer that was worth its price:

| Considered | Why not |
|---|---|
| A follower's loop writes the log itself | Saves about 70 µs. A slow disk would then stop heartbeats, and other groups' leaders. Not built |
| A lone vote goes straight to the lane, not by the hub | Saves at most 100 µs to durability, but the frame needs the hub anyway, and the leader writes twice. Not built |
| All replicas on one thread (`threads.store=1`) | 1.95 to 1.75 ms in one pair of runs. One thread is a ceiling under load, so it stays a setting |
| Every loop polls after any work, with one store thread | 0.84 ms against 1.95, for six more cores, and under any load at all. It showed what there was to win |

So threads [poll](polling.md), but only for a **chain**: a process whose commits go one at a time, less than 4 ms apart, such as an import. The client and the lane each see that for themselves, so the wire format is
unchanged. A console is far too slow to make one. A lane with anything else in flight does not poll, nor a leader with a batch in flight, so a cluster under load does none of it. The limits are the old ones: a quarter of a JVM's cores,
and none that another thread wants.

Followers' loops poll only when one group's urgent batches come in a row. A chain moves from group to group, and having them all poll was slower, probably as they took the places of threads that every commit passes.

**On six cores polling mostly stays off**, as it should: the servers' compilers alone took 1.7 cores in the measured time. A lone writer runs code so seldom that it is still being compiled half a minute in.

## Against PostgreSQL

**We have no fair comparison yet.** The 0.83 ms above is for the three quarters of commits that are on one group. That whole run, with all five variants and all commits, had a median of 1.06 ms, and PostgreSQL has taken 1.0 to 1.15
on 16 cores of quieter machines. On six cores PostgreSQL took 1.50 and 1.82 ms, the old code 2.34, and the new 1.72 in a run of 32 s half an hour later. When we came to run all three in turn, the host was withholding a sixth to
two thirds as much time as it gave, and each took anything from 3 to 10 ms in no steady order.

## On a quiet machine

Two runs of 4 s on 16 cores took 0.59 and 0.61 ms to durability at the median, and PostgreSQL between them 1.05. The price was 7.5 busy server cores against its one, and our p99 was 2.8 and 3.9 ms against 1.4.

## What is left

Two wake-ups of store threads, about 200 µs together, and 300 µs of three replicas syncing one disk. A commit on two groups is durable in one round, but takes about 0.3 ms longer, as its second batch mostly finds the log in
the first one's fsync. It enters the view a round later, once the decision is logged.

**None of this shortens `peak`'s handoff across machines by much.** The smaller writes take 65 µs from it. Pledges do not, as lag had done their work, and its threads are too busy to poll. In the simulation that handoff is 3.5 ms at a round trip
of 1.5, so the other 3.5 to 4.5 ms that we saw between machines are not waits in the protocol. We suppose that they are queues at a dozen busy threads, but our attempts to trace them fell in a spell when the host withheld 35 to 45% of the processor.
