# Growth with twelve groups, before the one log

We set two goals for a cluster that grows, and **have shown neither**.

| Goal | Result |
|---|---|
| At four times the port, a commit costs at most 25% more than at one, and the ordinary classes' p99 is within 100 ms | Not measured. The run at scale 4 gave no result. At the two smaller scales the p99 was already over 100 ms |
| When the stores are doubled under load, they even out to within 25% in five minutes, and no transaction fails | Missed, at half of `peak`'s rates. The store of the hot share ended 45% below the mean, and 356 writes of the hot header failed |

All runs were on virtual machines, with TLS. Their network is a tunnel that takes about half of the busy time, and their speed differs by up to a factor of two. [benchmarks.md](../../../../docs/benchmarks.md) defines the workload, and
[the journal](../growth.md) has the runs that went wrong. The *ordinary* classes are those that do not touch the hot share.

## Cost and latency against scale

![Processor time for each commit, and latency, at scales 0.25 and 1. Scale 4 has no result.](growth.svg)

| | Scale 0.25 | Scale 1 |
|---|---|---|
| Stores of 6 cores, and gateways of 3 | 3 and 5 | 6 and 20 |
| Groups | 6 | 12 |
| Processes | 788 | 3,150 |
| Measured for | 2 min | 5 min |
| Commits a second | 16,490 | 59,969 |
| Busy cores of the servers' machines | 17.9 | 48.5 |
| That, for each commit | 1,087 µs | 809 µs |
| The servers' processes alone, for each commit | 512 µs | 383 µs |
| Worst ordinary class, until visible, p50 and p99 | 44 and 121 ms | 66 and 160 ms |
| Unfinished | 0 | 10,086, all on the hot header |

Each column is one run. They do not show that a commit gets cheaper with scale. The smaller port has the whole hot berth, half the stores for a quarter of the load, and an earlier build, whose stores needed more time for a commit.

**At scale 4** we started 24 stores and 80 gateways with 48 groups, loaded 8 million containers, and connected nearly all of the 12,600 processes. Our time on the machines ran out before the load began.
With no commits at all, the median store's machine was then 2.3 cores busy, and the median gateway's 1.35. Under full load at scale 1 they are 3.0 and 1.5. Part of that idle work would merge with the load's, but we expect the goal for cost to be missed on these machines.

## Adding stores under load

`peak --rate 0.5 --fault add-stores` made 30,000 commits a second on three stores with six groups. One of them had been judged slow while the data was loaded, and led nothing throughout. After 16 s we started three more. Replicas and leads had moved 47 s later, without an operator.

| Seconds | Cores of each store's process (* leads the hot share) | Confirmed in the median second, p50 and p99 | Failed |
|---|---|---|---|
| 0 to 16 | 1.24, 2.11*, 1.77 | 54 and 100 ms | 32 |
| 16 to 60 | changing | 42 and 94 ms | 324 |
| 60 to 160 | at the end 0.92, 1.03, 1.22, 1.08, 0.99, 0.52* | 24 and 52 ms | 0 |

No ordinary transaction failed, and the checks found no violation. All failures were writes of the hot header that ran out of time. Three stores could not keep up with that key, it fell further behind while its group moved, and the last failure began 24 s after the new stores were started.
The worst second's p99 was 1.5 s.

Five stores ended within 17% of their own mean. The sixth did less by design, since the measured release moved other shares away from a hot one. In an earlier run a store's JVM crashed, and the rest ended 44% uneven.

## What would stop us at ten and a hundred times

These are estimates. They keep the proportions of scale 1, and its costs: about 380 µs of a server's process for each commit, and about 65 µs of its machine for each packet that it sends. A real network would make packets much cheaper.

| | 1 (measured) | 10 | 100 |
|---|---|---|---|
| Commits a second | 60,000 | 580,000 | 5.8 million |
| Servers (the limit is 256) | 26 | 260 | 2,600 |
| Groups (the limit is 256) | 12 | 120 | 1,200 |
| Shares (the limit is 100,000) | 400 | 4,000 | 40,000 |
| Heartbeats and announcements that each store sends a second | 750 | 7,800 | 78,000 |
| Cores that those take on each store | 0.05 | 0.5 | 5 |
| Gateways that the hot share's leader feeds | 20 | 200 | up to 400 |
| Processor time to feed them one batch | 1.3 ms | 13 ms | 26 ms |

**At ten times, the hot share stops us first.** Its header is behind already at scale 1, and its leader sends each batch to every gateway that has one of its 400 writers. That would take about as long as a whole handoff does now.
The writers would have to be gathered on a few gateways. Fewer and larger machines would keep the cluster within its limit of servers, and would help with this too.

**At a hundred times, the design does.** Every server tells every other ten times a second that it is alive, and every leader announces itself to all. That alone would fill a store's machine, and the limits on servers and groups are passed ten and five times over.
Gateways would have to hear only from the groups that they use. We would run several clusters instead, as a transaction seldom spans two ports.

These also grow with the whole cluster, and we have not measured them:

- Resolving an unknown outcome logs a fence in every group. After an outage, each group therefore works through the unknown outcomes of all.
- Every server saves the whole directory at each change, and a share's move makes two changes.
- One group that is down keeps the outcomes of the applications' own ids in every ledger, and one full heap stops all data from growing. Both get likelier with more machines.

## To repeat

Run `machine.sh` as [benchmarks.md](../../../../docs/benchmarks.md) describes, with `peak --scale F`, or with `--fault add-stores`. Give the reports that `table.py --json` writes to `plot-growth.py`, beside this page.
