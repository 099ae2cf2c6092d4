# How many groups

**Status: replaced.** A cluster now has one data group by default, as [one-log](../store/one-log.md) explains.

## The problem

One group orders everything in one log: no commit spans groups, and a view waits for one closed time. But one thread applies it all, and every replica holds everything. One group for each share scales
furthest, but makes every commit across shares a vote among leaders, and leaves little to batch.

## Measured

Three servers and the clients on 16 cores, one short run each ([the data](../../runs/0.2.0/performance-0.2.0/one-machine.csv)).

| Workload | Groups | Commits/s | Durable p50 | Confirmed p50 / p99 | Worst visible p99 | Server cores | Live MiB |
|---|---|---|---|---|---|---|---|
| `moves` | 1 | 54,125 | 12.5 ms | 17.9 / 44 ms | | 3.2 | 925 |
| | 3 | 53,775 | 7.8 ms | 18.2 / 41 ms | | 4.0 | 891 |
| | 6 | 51,606 | 7.9 ms | 18.8 / 43 ms | | 5.9 | 1,540 |
| `peak --scale 0.1` | 1 | 6,595 | 2.7 ms | 2.9 / 19 ms | 37 ms | 3.7 | 771 |
| | 6 | 6,614 | 3.4 ms | 7.1 / 67 ms | 1,028 ms | 7.0 | 1,145 |

Again with closed times for each share and packed pages, and up to one group for each share (a cluster has at most 256). The other 16 cores were busy.

| Workload | Groups | Commits/s | Durable p50 | Confirmed p50 / p99 | Worst visible p99 | Server cores |
|---|---|---|---|---|---|---|
| `moves`, 400 shares | 1 | 82,584 | 8.8 ms | 12 / 29 ms | | 4.3 |
| | 6 | 74,537 | 7.6 ms | 13 / 30 ms | | 7.6 |
| | 32 | 44,074 | 12 ms | 21 / 60 ms | | 9.2 |
| | 256 | 27,756 | 23 ms | 34 / 90 ms | | 11.2 |
| `peak --scale 0.1`, 40 shares | 1 | 6,641 | 1.9 ms | 2.1 / 7.4 ms | 26 ms | 4.0 |
| | 6 | 6,653 | 2.3 ms | 5.4 / 13 ms | 30 ms | 7.2 |
| | 40 | 6,648 | 18 ms | 44 / 119 ms | 5,669 ms | 8.8 |

Many groups lose clearly: a move costs the servers 52 µs with one, 103 with six and 403 with 256.

## What it says

At these sizes **one group is better in nearly every column**, which we had not expected. It takes half the CPU, as its batches are larger and a batch costs system calls and an fsync. And with several groups a confirmation comes 4 to 10 ms
after durability, since the view waits for every group to log its decisions. The six-group `peak` run had a stall of about a second, whose cause was not found.

One group's limit shows in `moves`: the time to durable is 16 to 60% higher, as one thread applies every batch. It cannot use more servers than it has replicas, either.

The default stays at two for each server, for clusters that must grow: shares never move between groups. A cluster of three whose load will stay under some tens of thousands of commits a second does better with `--groups 1`.
