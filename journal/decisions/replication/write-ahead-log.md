# The write-ahead log

**Status: current.**

A commit costs one fsync on a majority, so the log sets the floor of our latency. Earlier measurements settled its shape: at 60,000 transactions a second over
400 groups, a file per group gave a p50 of 178 ms, and one file per server 2.7 ms.

## Overwrite, don't append

2,000 writes of 3 KB, each with an fdatasync, alternating between two files, on a busy machine:

| | p50 | p99 |
|---|---|---|
| Growing file | 376 µs | 637 µs |
| File filled with zeros before | 186 µs | 460 µs |

So segments are prepared in the background. Filling each with zeros would write every byte twice, so old segments are reused, and [stamps](forged-records.md)
keep their old bytes from coming back. With no spare ready, as after a start, the log grows a file rather than wait.

The zeros are written 64 KB at a time. Larger writes made every later fsync 65 µs slower ([lone-commit](../store/lone-commit.md#the-page-cache)).

## Nobody waits for the disk

The library expects `flush()` to block. That would stop heartbeats, and allow one group per fsync and thread. Instead, whatever vouches for a write queues behind
it. Acknowledgements are then sent by the log's own thread, over sockets of its own, which saves a handoff in every round. (At first it had none, and the saving was only on paper: see [polling](../store/polling.md).) Beats and their answers vouch for nothing, so they do not queue.

## Torn or damaged?

A checksum for each record cannot tell: a power cut can keep a later part of one write and lose an earlier part. So the unit is a flush, one for each fsync. Only the
last can be torn, and an intact flush after a bad one proves damage. That leaves the last flush, which on a quiet server may be a confirmed commit from last week.
An empty flush written when the log goes quiet closes that gap, but for half a second before a power cut.

We considered repairing single entries from peers. But the flushes before the damage are just an old disk, which [rejoining](rejoining.md) has to handle anyway. So
we set the rest aside, for all groups. It costs a longer catch-up and needs no protocol.

One seed in 50,000 cut a write short just after its first stamp, in a recycled file. The checksum left that stamp out, so the old flush behind it seemed intact, its sequence did not follow, and a server
with no other replica refused to start. A real disk writes a sector whole, but covering the stamp costs nothing, and the checksum now does.

## Groups that pin old segments

Segments go oldest first, so one quiet group can keep them all. Asking it for a checkpoint is not enough: one small entry would cost writing 400 MB, and a group without a
majority cannot checkpoint at all, so its outage would fill the disk for everyone. Such a group writes its live entries again at the head of the log. Only if they amount to a quarter
of its checkpoint does it write a new checkpoint.

Checkpoints are written one at a time, paced, and synced every 2 MB, so that the log's fsync never queues behind much. We did not tune these figures.
