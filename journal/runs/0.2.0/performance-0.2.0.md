# The performance of version 0.2.0

This was that version's page of figures, kept because other entries refer to it. [The present page](../../../docs/performance.md) has those of the present code. Its comparisons with PostgreSQL used [a weak set-up](../../decisions/verify/peers.md).

[benchmarks.md](../../../docs/benchmarks.md) defines the workloads and how they are measured.

## Many machines

**The cluster carries the full 60,000 commits a second with no violation. The target of 100 ms at p99 is missed: in the best of three runs the hot header's was 1.1 s, and in the other two some of its transactions never finished.**

The machines were small virtual ones on shared hosts (AMD EPYC), joined by a tunnel in user space that took another core of each server. Before the first run an idle round trip took 1.5 to 1.9 ms, and
in earlier runs with probes an fsync took 0.3 to 0.9. **The hosts were busy, and they decide the result.** Machines of one kind differed twofold in speed, and some lost up to 44% of their processor to the host.
There were 6 stores of 7 cores and 9 gateways of 6 (96 in all, of which the servers' threads used about 20, scaled up from one sample of nine servers), and 20 machines with 158 simulated processes each. The stores had the gateway role too, for
[shortcuts](../../decisions/client/shortcut.md) only. There were 6 groups, `memory` was 10g, and the machines had huge pages for shared memory turned on, so the collector was ZGC.

### Full `peak`

Each run had 60 s of warm-up and 5 minutes with checkpoints. The three are of `5997547`; later changes mend faults. The older code ran at the same time as the first, on as many other machines.
**For the second and third runs we picked the servers**: the fastest 15 of 42 machines, by a loop of ten seconds. Times are in ms, and "never" means that over 1% did not finish.

| | Target | Older (`9887397`) | Machines as they came | Picked | Picked, again |
|---|---|---|---|---|---|
| Commits a second | 60,000 | 58,564 | 59,716 | 59,995 | 59,980 |
| Unfinished, of 18 million | 0 | 427,600 | 80,364 | 0 | 1,838 |
| **`hotHeader`, confirmed and visible, p99** | **100** | **never** | **never** | **1,073** | **never** |
| The same, p50 | | never | never | 50 | 266 |
| Its commits a second | 100 | 10 | 40 | 100 | 95 |
| Other hot classes, the worse p99 | 100 | never | never | 151 | 180 |
| Classes that are not hot, the worst p99 | 100 | 733 | 643 | 93 | 106 |
| Their confirmation, p50 / p99 / p99.9 of the worst | - / 25 / 100 | 159 / 627 / 2,032 | 58 / 561 / never | 35 / 73 / 115 | 40 / 88 / 143 |
| Longest transaction | 1 s | 11 s | 10 s | 2.5 s | 10 s |
| Opening a console's shares, p99 | 2 s | 0.27 s | 0.30 s | 0.29 s | 0.35 s |

On quieter hosts the older code had given 3,850 ms for the header, 502 for the other hot classes and 93 for the rest. An hour before the runs above, on hosts that were still fairly quiet, a version between the two gave
375, 131 and 89 in a run of two minutes, with probes. `v0.1.0` was not run beside any of these.

The plots are of the run with nothing unfinished.

![A run of peak, second by second](performance-0.2.0/peak.svg)

![Latency against load](performance-0.2.0/load.svg)

The header is wanted every 10 ms. A handoff is four hops, an fsync and the body, and in runs with probes, of slightly earlier code, took 7 to 8 ms on quiet hosts and up to 25 on busy ones. [hot-handoff](../../decisions/store/hot-handoff.md) has the time of each
step, and what could still be taken out. [Placement](../../decisions/cluster/placement.md) helps this workload, whose processes use neighbouring shares; `--placement spread` was not run on these machines.

**These runs have not been repeated** since [races](../../decisions/store/racing-turns.md), [cheaper commits](../../decisions/store/cost-of-a-commit.md) and [pledges](../../decisions/store/pledges.md). We expect none of them to close the gap on such machines: races took 5 to 15% off a
handoff. On one machine with delayed packets, a quarter of the port (whose hot berth is whole) had a header p99 of 53 ms at a round trip of 1.7 ms, and 182 ms at 2.4 ms, in one short run each.

`storm` on three servers of 4 cores and one machine of writers made 176 and 149 commits a second, with Jain's index at 1.00 and 2.02 and 2.05 attempts a commit. When the writers' host withheld half their processor time it made 61 to 75,
against 72 to 89 for the code before races ([the runs](../../decisions/store/racing-turns.md#across-machines)).

### Scaling

| One run each | Servers | Cores | Commits a second | Header commits a second | Other hot classes, p99 | The rest, p99 |
|---|---|---|---|---|---|---|
| `--scale 0.25`, 2 minutes, gateways with the stores | 4 | 24 | 16,432 | 64 | 166 ms | 100 ms |
| The same, gateways apart | 3 + 3 | 24 | 16,332 | 33 | never | 279 ms |
| Full, on picked machines | 6 + 9 | 96 | 59,995 | 100 | 151 ms | 93 ms |

Four times the cores carry 3.65 times the rate, which is all that is offered, at the same latency. The small runs' machines were not picked. With few cores, gateways do better with the stores, though smaller machines may
explain that as well. We did not find the highest rate, nor try 48 cores: a higher `--rate` raises the hot header's too, which is at its limit.

On paper, the servers' 20 cores fit the goal of 48, and 50 ms needs round trips of about 0.3 ms and a beat of 20 ms for all. Ten times the load needs 60 groups and about 100 gateways. Today each gateway takes every
group's whole feed and folds it, which is a third to a half of a core at 60,000 a second and would be more than its one hub thread at 600,000; each leader would send 100 packets a round. So gateways must specialise in shares, with feeds filtered by
share and processes sent to the gateways that hold theirs. Neither is built.

### Faults under full load

The picked servers, on `b01ec28`, with TLS, and 3,150 real processes on 189 machines. With 217 machines the tunnel was unhealthy: at the start, dozens of machines could not reach two of the gateways. **The hot berth was behind
before the first fault and throughout**, and ordinary commits took 40 to 50 ms at the median. Of all transactions 1.7% failed, nearly half of them hot ones. With the older code it was 7.6%.

![Faults under full load](performance-0.2.0/faults.svg)

| Second | Event | What followed |
|---|---|---|
| 35 | The hot group's leader loses power | Half of that second's commits came in the next. The rate was normal after that |
| 64 | It is back, and takes the lead again | **Two thirds of that second's commits were late**, and over 1,000 a second failed for some seconds |
| 86-98 | A store, a gateway and 5 machines of consoles are cut off | Those consoles were refused, as they should be. The rest went on at the full rate |
| 99-120 | They are back | **The rate was 49,000 to 57,000, and up to 9,000 a second failed.** Some links were still dead minutes later, so this is partly the network. It had been a third of the rate for 35 s ([returning-servers](../../decisions/host/returning-servers.md)) |
| 129-144 | 3 machines of consoles pause | Only their own transactions were late |
| 151 | A store loses power and comes back empty | One second at 46,000. It was rebuilt and leading again after 20 s, with one second at 51,000 |

A failover is within its target of a second. **Being back on target within 5 s is missed**, and handing the lead back still costs as much as losing it.

In another run with TLS and simulated processes, a **backup** of 4.6 million objects (774 MB) took 43 s, during which the cluster went on at 59,900 commits a second.

With the older code, after all 16 servers were killed at once, `status` showed the cluster whole with its 2 million containers 8 s later (target: 30 s; one run, files in the page cache).

### To repeat

Start the servers as [operations.md](../../../docs/operations.md) says, and then on each client machine, with `I` from 0 to 19:

    ./hawser bench peak --connect GATEWAYS --run NAME --part I/20 --warmup 60s --duration 5m
    ./hawser bench merge NAME-*.part.json --json peak.json
    journal/runs/0.2.0/performance-0.2.0/plot-machines.py

## One machine

**On a quiet machine `peak --scale 0.25` meets its targets in three runs of five minutes, with a worst p99 of 32 to 36 ms. A lone writer is faster than PostgreSQL's. `moves` misses its target.**

| | Target | Measured | Code | |
|---|---|---|---|---|
| `peak`: worst class, confirmed and visible, p99 | 100 ms | 32 to 36 ms | `074e27b` | met |
| Classes that are not hot, confirmed, p99 / p99.9 | 25 / 100 ms | 15 to 19 / 27 to 32 ms | `074e27b` | met |
| Longest transaction | 1 s | 0.2 to 0.4 s | `074e27b` | met |
| Opening a console's shares, p99 | 2 s | 0.05 s | `074e27b` | met |
| A frozen server: stall, and back to normal | 1 s, 5 s | 0.66 s, 2.0 s | `074e27b` | met, in one run |
| A console's heap and processor | 128 MB, 5% of a core | 20 MB, 4.4% | `074e27b` | met once warm, in one run |
| `moves` on 16 cores | 10 times PostgreSQL | 5 to 6 times | `3e3de35` | **missed** |
| One writer, p50 to durability | below PostgreSQL's | 0.59 and 0.61 ms, against 1.05 | `f1c56eb` | met, with cores to poll on |
| Goodput in an overload | 90% of capacity | 84, 91, 91 and 92%, two runs at once | `0dfb6030` | **not always** ([why](../../decisions/client/admission.md#lines-were-hardly-ever-refused)) |

The machines had 32 virtual cores (AMD EPYC) and 128 GB, and ran nothing else. An fsync took 0.11 to 0.32 ms and a round trip on loopback 0.08 to 0.13. *Stolen* is the cores that the shared host withheld, as a mean
over the run. No run showed a violation. [one-machine.csv](performance-0.2.0/one-machine.csv) has every run, and [baseline](../0.1.0/baseline.md) tells of the earlier ones. `hawser bench` gives its servers and drivers fixed
heaps in huge pages, and two collector threads each: see [the collector](../../decisions/host/collector.md).

### The latest code

`f1c56eb` has had only these short runs, on one machine within six minutes, each after 10 or 12 s of warm-up. The sections below are of earlier code.

| | Measured for | `f1c56eb` | Beside it |
|---|---|---|---|
| `peak --scale 0.25`: worst class, visible p99 | 15 s | 45 ms; 45 ms | |
| Its `hotHeader` | | 31 ms; 45 ms | |
| Its worst class that is not hot, confirmed, p99 / p99.9 | | 17 / 24 ms; **27** / 40 ms | |
| Cores stolen in those | | 0.05; 0.65 | |
| One writer, p50 to durability / to confirmation | 4 s | 0.59 / 0.62 ms; 0.61 / 0.66 ms | PostgreSQL, between the two: 1.05 ms |
| Its p99, and the servers' cores | | 2.8 and 3.9 ms, on 7.4 to 7.6 cores | PostgreSQL: 1.4 ms, on one core |
| `storm`, two at once on 16 cores each | 6 s | 839 and 913 a second | `117a912`: 845 and 885 |
| `moves`, likewise | 6 s | 86,490 a second | With [deferred writes and gathering](../../decisions/store/waves.md) off: 79,167 |

Nothing was unfinished. **The lone writer's median is bought with idle cores** ([lone-commit](../../decisions/store/lone-commit.md)), and its tail is worse than PostgreSQL's. On six busy cores it took 1.7 ms, and PostgreSQL 1.5 to 1.8.
In the first run of `peak` the ordinary classes were confirmed as quickly as ever, but seen later (42 to 45 ms at p99, where the long runs have 26 to 32). We do not know why.

### `peak --scale 0.25`

Three runs of `074e27b`, each with 60 s of warm-up and 5 minutes measured, with 788 processes in 2 drivers. None had an election, or a second whose visible p99 was over 66 ms.
Each class has its confirmation's p50 / p99 / p99.9, and then **its visible p99**, in ms.

| | First | Second | Third |
|---|---|---|---|
| `status` | 5.1 / 14 / 26, **28** | 4.5 / 11 / 24, **26** | 4.4 / 12 / 27, **26** |
| `localMove` | 5.1 / 15 / 27, **28** | 4.5 / 11 / 24, **26** | 4.5 / 12 / 28, **26** |
| `crossMove` | 6.7 / 17 / 30, **30** | 5.9 / 14 / 26, **28** | 5.8 / 14 / 29, **28** |
| `fiveShares` | 7.7 / 19 / 32, **32** | 6.7 / 15 / 27, **29** | 6.6 / 16 / 32, **29** |
| `hotEntry` | 3.3 / 16 / 33, **29** | 2.9 / 12 / 27, **26** | 2.9 / 12 / 32, **27** |
| `hotMove` | 7.9 / 23 / 40, **36** | 6.8 / 18 / 35, **32** | 6.8 / 18 / 44, **32** |
| `hotHeader` | 3.8 / 19 / 55, **32** | 3.2 / 13 / 32, **27** | 3.3 / 13 / 36, **27** |
| Commits a second, of 16,500 | 16,482 | 16,495 | 16,500 |
| Unfinished | 0 | 0 | 0 |
| Longest transaction, ms | 355 | 321 | 192 |
| Cores: servers + drivers | 11.2 + 8.9 | 11.0 + 8.4 | 11.1 + 8.5 |
| The generator was late by, p99, ms | 1.6 | 2.1 | 1.8 |
| Stolen | 0.09 | 0.03 | 0.03 |

Three runs of 15 s of `64e6ed9`, which has the last fixes, gave a worst p99 of 46, 32 and 35 ms with nothing unfinished. In each long run the servers' live heap grew by 23% from before the warm-up. That is most likely the log since the last checkpoint and the feed's tail, which are bounded: in 12 minutes at `--scale 0.01 --rate 2`, one server's went from 88 MB to 201 in two minutes, and then stayed between 179 and 222.

**This needs a quiet host.** The first run below, which was also the first on its machine, lost one core to the host and missed the targets. Long runs of older code on busy hosts gave the header a p99 of 1 to 2 s, or left it behind
([why](../../decisions/store/racing-turns.md)). That code has had no long run on a host as quiet as this one, so the table above does not show how much of the gain is ours.

These are one run each. Those of `074e27b` came between the long runs, with 30 s measured after 20. The older code ran on other machines of the same kind, for 15 s after 10.

| Code | With | Stolen | Commits/s | Unfinished | All confirmed, p50 / p99, ms | Worst class visible p99, ms | Cores: servers + drivers |
|---|---|---|---|---|---|---|---|
| `074e27b` | a console beside it; the machine's first run | 0.98 | 16,478 | 0 | 7.9 / 41 | **473** (the header) | 10.7 + 9.0 |
| `074e27b` | TLS and tokens | 0.05 | 16,522 | 0 | 6.6 / 18 | 39 | 12.2 + 9.4 |
| `074e27b` | `--fault freeze-server` | 0.02 | 16,490 | 0 | 4.8 / 340 | 1,044 (the header) | 10.6 + 8.5 |
| `edf5674` | | 0.05 | 16,467 | 0 | 5.1 / 13 | 33 | 11.1 + 8.8 |
| `v0.1.0` | | 0.57 | 2,139 | 147,013 | infinite | infinite | 10.5 + 14.6 |

- **TLS** cost the servers about a core, or a tenth, and a commit 1 to 2 ms at the median, against the long runs.
- **The frozen server** stalled commits for 0.44 s and views for 0.66 s. The longest transaction took 1.4 s. For the rest of the run each second's visible p99 was 41 to 49 ms, where it had been 26.
- **[The console](performance-0.2.0/LoneConsole.java)** has a JVM to itself, with `-Xmx128m -XX:+UseSerialGC`. It opens four yard shares and the hot berth, watches and browses, but sends nothing. It held 20 MB, and
  used 9.5% of a core in its first 20 s and 4.4% in the next 20.

### `moves`

![Moves a second](performance-0.2.0/moves.svg)

Servers and clients shared 16 cores, and the others were idle. Each run measured 10 s, and those on one machine took turns. Next to nothing was stolen. Times are to confirmation.

| | Commits/s | p50, ms | p99, ms |
|---|---|---|---|
| **`3e3de35`, 1,024 in flight** (the default) | **94,040; 93,656; 101,729** | 9 to 10 | 24 to 26 |
| **`3e3de35`, 2,048 in flight** | **94,859; 106,651; 115,540** | 16 to 19 | 59 to 71 |
| `edf5674`, before [commits were made cheaper](../../decisions/store/cost-of-a-commit.md) | 81,591; 73,920; 79,219 | 12 to 13 | 28 to 35 |
| PostgreSQL with synchronous standbys, 128 clients | 19,188 | 6.3 | 17 |
| *On another machine, within the hour:* | | | |
| `f0e457b` | 91,591; 91,503; 96,165 | 10 | 26 to 27 |
| `v0.1.0` | 16,571 (the machine's first run); 44,780; 45,841 | 21 to 60 | 50 to 130 |
| PostgreSQL | 18,974; 17,562; 18,533 | 6.3 to 6.9 | 17 to 19 |
| Ignite, 128 clients | 2,494 | 48 | 130 |

That is 4.9 to 5.3 times PostgreSQL, or up to 6.0 with 2,048 in flight, and twice `v0.1.0`. etcd's run failed at its start on both machines, most likely as they lacked `etcd-server`; it made 2,061 a second
[on a busier one](../../decisions/verify/peers.md#the-first-results).

The loop is closed, and each wave of commits passes through the client's loop, a gateway and a leader in turn ([the profiles](../../decisions/store/cost-of-a-commit.md)). The busiest share has only 250 empty slots, so more than 2,048 in flight
[gains nothing](../../decisions/client/conflicts-within-a-process.md#lobbies). The target of 190,000 a second needs a latency under 11 ms with no thread over about 5 µs a commit. The client's loop and the lane
take 18 between them, so [both must be split](../../decisions/store/waves.md#what-would-reach-the-target), and the total halved. That is not built.

### One writer, and 400 on one object

On the same 16 cores, in turn with the first four rows above. One writer was measured for 5 s and `storm` for 8, and PostgreSQL for 10.

| | One writer: p50 to durability, ms | To confirmation | `storm`: commits/s | Attempts a commit | Jain's index | Longest wait |
|---|---|---|---|---|---|---|
| **`3e3de35`** | **1.47; 1.27; 1.18** | 2.02; 1.77; 1.61 | **1,040; 1,177; 1,150** | 2.01 | 1.00 | 0.44 s |
| `edf5674` | 1.15; 1.29; 1.13 | 1.59; 1.74; 1.58 | 1,073; 989; 1,067 | 2.00 | 1.00 | 0.51 s |
| PostgreSQL, with backoff for `storm` | 1.00 | | 826 | 3.5 | 0.50 | the whole run |

On the other machine, PostgreSQL's one client took 1.14, 1.07 and 1.15 ms, and Ignite's 3.5. A lone writer has not become faster since `edf5674`, and may be a little slower.

### Trade-offs

| Question | What won | Figures |
|---|---|---|
| One group, 6, or one for each share | One, at these sizes | [groups](../../decisions/cluster/groups.md) |
| The beat | 10 to 20 ms. It sets the time to be seen, and hardly the CPU | [frames](../../decisions/gateway/frames.md) |
| The client's versions; values off the heap | Packed pages with a tail, on the heap | [client-views](../../decisions/client/client-views.md#packed-pages) |
| The collector | Shenandoah: generational in servers, and not in drivers | [collector](../../decisions/host/collector.md) |

### To repeat

    ./hawser bench peak --scale 0.25 --warmup 60s --duration 5m
    ./hawser bench peak --scale 0.25 --warmup 20s --duration 30s --secure
    ./hawser bench peak --scale 0.25 --warmup 20s --duration 30s --fault freeze-server
    taskset -c 16-31 ./hawser bench moves --duration 10s --writers 2048
    taskset -c 16-31 ./hawser bench moves --duration 5s --writers 1
    taskset -c 16-31 ./hawser bench storm --duration 8s
    verify/peers/build.sh && CPUS=16-31 OPTS=-Dseconds=10 verify/peers/run.sh postgres load warm:128 move:128 move:1 hot:backoff
    journal/runs/0.2.0/performance-0.2.0/plot-moves.py
