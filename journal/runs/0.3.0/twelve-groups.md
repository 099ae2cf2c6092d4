# Twelve groups on many machines

These are the measurements that led to [the one log](../../decisions/store/one-log.md). They are of the code before 0.3.0.

**Hawser carries the port's 60,000 commits a second with no wrong answer, but on our test machines it misses its target of 100 ms.** The hottest object took 52 to 66 of the 100 writes a second that were offered, and the rest ran out of time.
Ordinary moves were confirmed and visible within 160 to 401 ms at the 99th percentile (p99). Version 0.2.0 did far worse on the same machines. With half the servers, the measured version collapsed too. A cause of that has [been mended](../../bugs/busy-gateways-leave-views-behind.md) since, and the run has not been repeated.

[benchmarks.md](../../../docs/benchmarks.md) defines the workloads and how they are measured, and [Growth](growth/figures.md) is about larger clusters. A few words recur here:

- `peak` is the port's busiest hour. Its **header** is one object that 400 programs read and rewrite, 100 times a second in all. The **other hot** classes work on the same crane schedule, and the **ordinary** ones do not.
- A **handoff** is the time from one commit on the header to the next, while somebody waits. Above 10 ms the header falls behind.
- The **floor** is what four network hops and a write to disk take with bare sockets, between the same machines during the same run. A handoff needs at least those.

## Many machines

There were 6 stores of 6 cores and 20 gateways of 3, and 20 more machines with 158 simulated programs each. All were virtual, on shared hosts, and joined by a tunnel in user space for which each packet is dear.
The hosts withheld up to two of a store's six cores, and machines of one kind can differ twofold in speed. A small test of ours on other machines overlapped the end of run 1, and the run of 0.2.0 that followed it.

Each run had TLS, 60 s of warm-up and 5 measured minutes. They are in the order in which they were made, on the same machines. Runs 1 to 3 are of `97b65371`, with default settings but for the size of the heap. Two fixes came after it, for empty disks and for a gateway's unused copies. Version 0.2.0 had 6 groups, and not its default of 12.
Times are in ms, and latencies run until a commit is both confirmed and visible. "Never" means that too many calls did not finish. [The reports](twelve-groups/runs) have all figures.

| | Target | Run 1 | 0.2.0 | Run 2 | 0.2.0 | Run 3 |
|---|---|---|---|---|---|---|
| Commits a second | 60,000 | 59,969 | 58,550 | 59,967 | 56,759 | 59,956 |
| **Worst class, p99** | **100** | **never** | never | **never** | never | **never** |
| Unfinished, of 18 million | 0 | 10,086 | 427,450 | 13,143 | 954,721 | 22,954 |
| The header's commits a second | 100 | 66 | 11 | 61 | 11 | 52 |
| Other hot classes, p99 | 100 | 532 | never | 7,700 | never | never |
| Worst ordinary class, p50 | | 66 | 135 | 61 | 188 | 46 |
| Its p99 / p99.9 | 60 / 150 | 160 / 262 | never | 189 / 422 | never | 401 / 922 |
| Mean handoff | | 15.1 | 87 | 16.3 | 90 | 19.3 |
| Mean floor: under load / idle | | 9.8 / 4.2 | 7.2 / 4.1 | 9.0 / 6.0 | 8.6 / 3.6 | 9.6 / 14.6 |
| Handoff over floor | 1.2 | 1.5 | 12 | 1.8 | 10 | 2.0 |
| p99 of a queue that is served at the floor | | 25,166 | 324 | 4,882 | 28,574 | 38,011 |
| The median gateway's heap, MiB | a third of 0.2.0's | 132 | 973 | 138 | 991 | 131 |
| The feed that it takes in, MB/s | the same | 1.8 | 11.2 | 1.8 | 11.0 | 1.8 |
| Cores that the servers' processes used | | 23 | 38 | 22 | 35 | 22 |

Only the targets for gateways are met. No run had a violation, and the load generator was at most 2.7 ms late at p99.

**Under our load, even bare sockets would have kept the header's writers waiting for seconds.** A floor of 9 to 10 ms leaves almost no slack at 100 handoffs a second. By our rules of measuring such a run counts as neither met nor missed, and since all three were such, the target is missed.
The rise above the idle floor is probably in good part our own doing, as a store sends up to 22,000 packets a second. In each run some store was also so slow that its leads were moved, and in the third that was the hot one, whose floor we went on measuring.

On quieter hosts, with a floor of 5.0 ms, two runs of 25 s with earlier code of this version left nothing unfinished. The header's p99 was 279 and 995 ms, and that of `status` 74 and 105 ([the journal](../../decisions/store/handoff.md#measured)).

### Half the servers

**On 48 cores the cluster collapsed.** One run of five minutes had 6 stores of 4 cores and 12 gateways of 2. It made 43,902 commits a second, and left 4.8 million calls unfinished, so every class's p99 is "never". It had no violation.
The header made 16 commits a second, with a handoff of 61 ms beside a floor of 4.4 (idle, 4.0). The median gateway had a heap of 788 MiB and took in 3.4 MB/s.

The gateways were overloaded from the start, and it got worse. Most held about 60 shares at first, and 250 to 400 at the end, when fewer than half of the calls committed. It seems that programs left gateways that had become slow,
and each move made the next gateway copy more shares. We have not confirmed that, nor mended it.

### Where the time goes

![The stages of a handoff and of an ordinary commit in each run, beside the floor](twelve-groups/stages.svg)

The floor is two round trips, and a handoff has the same two: to the holder and back, and in the log. Those take 3 to 6 ms more than the floor. They include the holder's body, its wait for its other shares, and applying the batch.
Waiting for threads inside the leader's server, for the grant's frame and for a batch adds 2 to 5 ms. The hot leader's thread is half busy, and sends each batch to all 20 gateways.

An ordinary commit is durable after 20 to 26 ms. It then waits 17 to 20 ms for its own view, which is as old as the slowest group in it, and 7 to 9 ms for the watcher's next frame.
[Sending fewer packets](../../decisions/store/handoff.md#fewer-packets-and-other-limits-on-the-lag) gave the header about a sixth more in a trial, and is the first thing to try on such a network.

### Other workloads, and faults

Each row is one run of under a minute on 96 cores. In those of `peak`, the header was behind before the fault came.

| | Target | Measured |
|---|---|---|
| `storm`: 400 writers rewrite one object | A handoff within 1.2 floors | 8.0 ms beside a floor of 6.1, which is 1.3 |
| Its fairness, as Jain's index | 0.99 | 0.997 |
| `slow-server`: another group's leader is 10 ms late | The header takes all 100 a second | 38, where it had taken about 60 |
| `restart-all`: all stores are killed | Normal within 5 s of the last leader | Ordinary calls after 4.4 s, and hot ones after 8 to 19 s. The leaders took 11.6 s |
| `lose-group`: one group has no majority | Other shares have their usual p99 after 3 s | After 7 s, with earlier code. No ordinary call on them failed |

[The journal](../../decisions/host/recovery.md) has all the runs with outages.

## One machine

These are medians of three alternated pairs of short runs, on 32 cores without TLS. "Now" is `7902ffb1`, a little before the code above, and [the journal](../../decisions/store/deleting-on-the-servers.md#after-the-redesign) has each run.

| | 0.2.0 | Now |
|---|---|---|
| With a round trip of 1.5 ms: a quarter of `peak`, the header's p99 | never | 315 ms |
| Its worst ordinary class, p99. The host was busy, and this difference is within the noise | 85 ms | 72 ms |
| `storm`, in which 400 writers rewrite one object: the handoff, beside a floor of 4.4 ms | 4.8 ms | 5.0 ms |
| With no delay: `moves`, commits a second | 114,867 | **85,013** |
| One writer, p50 until confirmed | 0.7 ms | **1.5 ms** |

**The last two have become worse.** We deleted mechanisms that helped only on one machine, such as threads that spun while they waited. That explains most of the lone writer's loss, but only a third of that of `moves`.

**Hawser is not ahead of its peers.** With stored procedures and batches, PostgreSQL makes two to four times as many moves without a feed. It and Valkey feed a live copy at about Hawser's rate, though PostgreSQL's falls behind its writers.
Their lone commit takes little over half as long, and they rewrite a hot object 7 to 38 times as often. [The peers' page](../../../verify/peers/README.md) has the figures and the method.

## To repeat

[benchmarks.md](../../../docs/benchmarks.md#on-many-machines) shows how to run `machine.sh` on many machines. Give it `peak --warmup 60s --duration 5m`, and the report that `table.py --json` writes to [plot-stages.py](twelve-groups/plot-stages.py). On one machine:

    verify/bench/scripts/delayed.sh 1.5 ./hawser bench peak --scale 0.25 --jvms 2 --warmup 30s --duration 40s
    verify/bench/scripts/delayed.sh 1.5 ./hawser bench storm --warmup 15s --duration 20s
    ./hawser bench moves --warmup 15s --duration 20s
    ./hawser bench moves --writers 1 --warmup 15s --duration 15s
