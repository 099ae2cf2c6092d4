# The port on 46 machines

A *visit* is one set of rented machines, whose hosts differ from the last set's. [The ninth visit](#the-ninth-visit) has the current table.

## The first visit

### The question

One machine with 32 cores holds a quarter of the port, and has a p99 of 30 ms there, so it cannot say why the whole port misses 100. Where does the time go at full size, before any work on speed: are the machines busy, is it a tail, or do they wait for each other? And what does a frozen leader cost, now that its successor's backlog stays on the fast path?

### The answer

**The leader's thread is the limit, and everything queues on it.** It ran for 70% of the time and awaited a core for 22% more. Release 0.5.0 only just carried the load, and 0.6.0 with its first fixes, `1c8934f40`, carried three quarters of it. No run had a violation.

There were 6 stores of 6 cores, 20 gateways of 3 and 20 drivers of 4, all virtual, with AMD EPYC processors and TLS. They were slower than those on which 0.5.0 had first been measured. Each run is one short one, with 45 s of warm-up, and heaps of 12 GB and 6 GB unless stated. A profiler was attached for 12 s of the two runs of 45 s. The visit cost 96 core-hours.

| In order; times in ms | Commits a second | Ordinary p50; p99 | The header's p99 | Handoff | Floor, loaded; idle | Failed calls |
|---|---|---|---|---|---|---|
| The prototype, three hops, 20 s | 60,000 | 21; 50 | 113 | 4.8 | | 0 |
| `1c8934f40` with default heaps, 120 s | 59,046 | 109; 2,400 | never | 68 | 8.2; 5.9 | 105,069 |
| The same, and the leader freezes, 60 s | 47,398 | 2,900; never | never | 174 | 7.6; 7.1 | 526,200 |
| The prototype again | 60,000 | 22; 176 | 197 | 4.5 | | 0 |
| `1c8934f40`, 90 s | 43,419 | 1,700; never | never | 24 | 6.7; 5.2 | 1,536,936 |
| The same, and the leader freezes, 60 s | 36,304 | 2,400; never | never | 36 | 8.8; 6.8 | 1,430,092 |
| 0.5.0, 45 s | 59,954 | 63; 3,000 | never | 17 | 8.2; 5.3 | 13,020 |
| `1c8934f40`, 45 s | 45,861 | 780; never | never | 21 | 6.5; 5.4 | 611,862 |

### Where the time went

This is the run of 0.5.0, as `where.py` prints it, since the later code carried less.

**The limit.** An ordinary call needs six hops and one fsync: to the gateway, the leader and a follower, on to a gateway, and to the writer, with the leader's word beside them. The idle floor of four hops and an fsync took 5.3 ms, so we count 7 ms. A watcher's frame comes every 20 ms, which makes the limit of the visible p99 about 27 ms. The header's limit is the floor's own queue, with a p99 of 29 ms when idle. The prototype shows what the work itself takes: 4.9 cores of servers.

| | The limit | The prototype | 0.5.0 |
|---|---|---|---|
| An ordinary call until confirmed, p50 | 7 | 12 | 57 |
| Until visible, p99 | 27 | 50 | 3,047 |
| The handoff | 4.0, for three hops | 4.8 | 16.9 |
| The header until visible, p99 | 29 | 113 | never |

An ordinary call took 327 ms on average. It waited for 230 in its own process, behind that process's window, and for 49 in the leader's queue before a batch. The log's round took 7, the rest of the way between the servers 17, the way to the gateway and back 8, the body and the completion 5, and the watcher's frame 6.

The kernel's time is mostly sending, and includes that of the tunnel between the machines. Store 2 led.

| Machine | Computing | Kernel | Awaiting the disk | Withheld | Idle | MB/s to disk | Threads' cores: running + awaiting a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Store 1 | 17% | 21% | 2% | 7% | 52% | 96 | objects 0.45 + 0.02, store 0.31 + 0.04, disk-checkpo 0.28 + 0.02, disk-history 0.14 + 0.02, disk-log 0.10 + 0.04, control 0.06 + 0.02, Shenandoah GC T 0.05 + 0.00 |
| Store 2 | 31% | 36% | 1% | 1% | 31% | 96 | store 0.70 + 0.22, objects 0.48 + 0.17, disk-checkpo 0.26 + 0.07, lane 0.24 + 0.18, sockets 0.19 + 0.21, disk-history 0.13 + 0.09, C2 CompilerThre 0.08 + 0.02, disk-log 0.07 + 0.12, Shenandoah GC T 0.07 + 0.01 |
| Store 3 | 17% | 21% | 2% | 2% | 57% | 96 | objects 0.46 + 0.02, store 0.34 + 0.03, disk-checkpo 0.27 + 0.01, disk-history 0.13 + 0.02, disk-log 0.09 + 0.04, control 0.05 + 0.02 |
| The median gateway | 17% | 31% | 0% | 2% | 48% | 0 | lane 0.50 + 0.10 |
| The busiest gateway | 30% | 31% | 0% | 7% | 32% | 0 | lane 0.74 + 0.16, Shenandoah GC T 0.06 + 0.01, C2 CompilerThre 0.06 + 0.02 |
| The median driver | 33% | 28% | 0% | 3% | 34% | 0 | client 0.77 + 1.03, worker 0.47 + 0.99, bench-pacer 0.10 + 0.22, bench-backgroun 0.09 + 0.09, ZWorkerYoung 0.06 + 0.03, C2 CompilerThre 0.06 + 0.03, bench-inspector 0.05 + 0.02 |
| The busiest driver | 39% | 29% | 0% | 6% | 25% | 0 | client 0.88 + 1.49, worker 0.58 + 1.77, bench-pacer 0.11 + 0.29, bench-backgroun 0.10 + 0.14, C2 CompilerThre 0.07 + 0.05, ZWorkerYoung 0.06 + 0.04, bench-inspector 0.05 + 0.04 |

Stores took 5.8 cores.
Gateways took 12.5 cores.
Drivers took 33.6 cores.

| Each driver's calls, in ms | Half of the drivers | 90% | The last |
| --- | --- | --- | --- |
| Confirmed p50 | 56 | 63 | 65 |
| Visible p99 | 2,212 | 6,849 | inf |

| The slowest drivers | Visible p99 | Its generator's p99 | Cores | Withheld | In its worst second |
| --- | --- | --- | --- | --- | --- |
| 13 | inf | 2.7 | 1.7 | 4% | 19% |
| 16 | inf | 3.0 | 1.6 | 2% | 9% |
| 9 | 6,849 | 13.2 | 1.5 | 27% | 59% |

**Why the last were last.** The medians of all drivers were within a fifth of each other, as they shared one queue at the leader. The two slowest drivers had spare time and a punctual generator, so they waited for others. The third lost a quarter of its time to its host.

### What follows

- **Machines were busy, so give the leader's thread less to do.** It took 12 µs a commit. Deciding was 28% of that, turns and lone attempts about 20%, applying 14%, proposing 11%, reading sockets 10% and writing to followers 8%.
- **A fix of ours had taken another 16%.** `HotObjects` asked for a key's last write whenever somebody queued for a turn, and the leader's thread then did the objects' thread's work first. One machine had shown no sign of it, as its objects' thread keeps up.
- **A hop between threads is dear.** A driver's threads awaited a core for longer than they ran, on machines that were a third idle. The leader's thread for sockets did too.
- **The cluster moved the lead in all six runs,** because the leader's round trips were longer than a follower's. That shows only that it has more to do.
- **With the default heap of 6 GB, the group split while the port was being loaded.** Data was said to take 2,401 MB, where the live heap is 1,600 under load. Two groups then carried the ordinary calls, but the hot classes collapsed.

We had guessed that the waits of the handoff would be the largest part. On slower cores they are lost behind the leader's queue.

## The second visit

### The question

Followers now count the majority, a handoff takes three hops, followers keep warm, overload has one rule, and the 16% are gone. One machine's leader is never the limit, so it cannot say whether the queue there has cleared, or what limits the port next.

### The answer

**It had not cleared.** The leader's thread ran for 74% of the time and awaited a core for 17%, at 12 µs a commit. The hot classes, which are 3% of the calls, took about 37% of it, and more the longer their queues were.

This is one run of `38c9b071f` for 60 s, with stamps that took a sixth of a core on each follower. The hosts withheld 8 to 21% of the stores' time, and 47% of one driver's. The idle floor's queue had a p99 of 108 ms, so the run counts neither way, and we gave the machines back after 21 core-hours.
It made 59,353 commits a second, and 36,085 calls failed. The ordinary p50 was 90 ms, and the handoff 25 ms, against the prototype's 5.3. Each store wrote 62 to 65 MB/s.

## The third visit

### The question

The leader's sockets have left its thread, first losers get no ticket, and gateways fold beside their lanes. What does a commit now cost the leader's thread on slow cores, what does each change gain by itself where a wake-up is dear, and does the port come through a frozen leader?

### The answer

**A commit took 9 µs, and the port carried its load, but the hosts were too bad to judge the number or a failover.** The prototype's handoff was 9.0 ms there, and its header's p99 1,147. These are single runs of `442cee585`, and cost 53 core-hours.

| Times in ms | Commits a second | Ordinary p50; p99 | Handoff | Floor, loaded; idle | Failed calls | The leader's thread |
|---|---|---|---|---|---|---|
| Calm, 60 s | 60,329 | 44; 475 | 15.5 | 9.1; 9.0 | 2,440 | 54%, and 22% awaiting a core |
| At 80% of the rates, with switches, 192 s | 47,813 | 91; 6,900 | 19.7 | 13.0; 5.0 | 43,876 | 60% and 21% |
| The leader freezes, 54 s; it was overloaded before | 55,576 | 700; never | 31 | 11.0; 7.3 | 244,751 | |

The switches' gains are in [the leader's loop](../../decisions/store/a-busy-leaders-loop.md#what-each-change-gains). They also showed that two changes which had gained in the simulation did harm here, and both were taken out: [entries by the shortcut](../../decisions/client/entries-by-shortcut.md), and a loop that stayed awake for a holder.
A first rule for [slow gateways](../../decisions/gateway/slow-gateways.md) scattered the processes, as every host stalled in turn. The gateways then took three times as much from the stores.

## The fourth visit

### The question

A saturated leader's thread awaits a core for a third of its time, while a core or more is idle. On one machine an idle core is found at once. Do priorities, or a core of its own, give it that time back? And do processes now stay with their gateways?

### Priorities

**Yes for the first, by about a tenth.** This is one run of `11847bf86` for 120 s, which still had entries by the shortcut, and was overloaded for most of that time. [A script](real-machines/priorities.txt) changed the mode every 2 s. The background is checkpoints, history, compilers, collectors and the shadow.

| Mode | The leader's thread, % running; awaiting a core | Ordinary commits a second, over ten seconds |
|---|---|---|
| As it is | 65; 25 | 54,000 |
| The background has nice 15 | 66; 23 | 59,100 |
| The background has 19, the objects' thread 10, and all but the leader 5 | 70; 16 | 57,500 |
| The leader's thread has a core to itself, within its JVM | 76; 10 | 56,400 |
| The background is `SCHED_IDLE`, and the objects' thread `SCHED_BATCH` | 72; 15 | 61,000 |
| The leader's thread has nice −15 | 71; 12 | 58,600 |

The threads' times are clear, and the commits are too noisy to rank. Nothing of this is built. Java cannot set a policy or an affinity without native calls, and a starved collector or checkpoint has its own dangers.

That run also showed **two stable states.** At the full rate it had an ordinary p99 of 58 ms for ten seconds. Then the hot entries queued for 1.5 s, the leader's lane was saturated by their turns, and it took two minutes to come back. The processes did stay with their gateways.

### Where the time goes now

The rest are single runs of `895aaaa7c`'s code, on the same machines, which had calmed down. Each had heaps of 12 GB and 6 GB, and no violation. The visit cost 65 core-hours.

| Times in ms | The limit | The prototype, 15 s before | Hawser, 90 s |
|---|---|---|---|
| Commits a second | | 60,000 | 59,613, and 1,217 calls failed |
| An ordinary call until confirmed, p50 | 7 | 11 | 29 |
| Until visible, p99 | 27 | 56 | 2,245 |
| `hotEntry` until visible, p50; p99 | | | 50; 1,335 |
| The handoff, on an idle floor of 5.1 | 3.9 | 4.05 | 10.2 |
| The header until visible, p50; p99 | ; 37 | 19; 51 | 2,523; never |
| Servers' cores; clients' | | 5.1 | 18.1; 29.5 |

The limit is counted as in the first visit. In 34 of the 90 seconds the ordinary p99 was under 100 ms, and in the calmest ones the p50 was 17 and the p99 55. A profiler was attached for the last 12 s, in which a backlog that had begun 6 s before was still draining.

An ordinary call took 222 ms on average, nearly all of it in the few bad seconds: 151 in its process's queue, and 34 in the leader's. The log's round took 8, the rest of the way between the servers 10, the way to the gateway and back 7, the body and the completion 4, and the watcher's frame 8.

| Machine | Computing | Kernel | Awaiting the disk | Withheld | Idle | MB/s to disk | Threads' cores: running + awaiting a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Store 1 | 31% | 32% | 1% | 3% | 33% | 63 | store 0.58 + 0.23, objects 0.47 + 0.17, sockets 0.32 + 0.31, lane 0.22 + 0.20, disk-history 0.20 + 0.11, disk-checkpo 0.15 + 0.05, disk-log 0.10 + 0.15, C2 CompilerThre 0.06 + 0.03, Shenandoah GC T 0.06 + 0.01 |
| Store 2 | 25% | 22% | 2% | 1% | 50% | 63 | objects 0.50 + 0.04, store 0.34 + 0.06, disk-history 0.22 + 0.03, lane 0.19 + 0.05, disk-checkpo 0.15 + 0.01, disk-log 0.10 + 0.05, Shenandoah GC T 0.06 + 0.00, shadow 0.06 + 0.01 |
| Store 3 | 25% | 20% | 2% | 2% | 50% | 63 | objects 0.51 + 0.04, store 0.34 + 0.06, disk-history 0.22 + 0.03, lane 0.19 + 0.05, disk-checkpo 0.15 + 0.01, disk-log 0.10 + 0.05, Shenandoah GC T 0.07 + 0.01, shadow 0.05 + 0.01 |
| The median gateway | 16% | 30% | 0% | 1% | 49% | 0 | lane 0.48 + 0.13 |
| The busiest gateway | 24% | 38% | 0% | 1% | 35% | 0 | lane 0.61 + 0.25, C2 CompilerThre 0.05 + 0.02 |
| The median driver | 29% | 28% | 0% | 1% | 39% | 0 | client 0.71 + 0.82, worker 0.25 + 0.37, folder 0.12 + 0.09, bench-pacer 0.11 + 0.18, bench-backgroun 0.09 + 0.06, bench-inspector 0.05 + 0.01 |
| The busiest driver | 34% | 30% | 0% | 3% | 32% | 0 | client 0.83 + 1.18, worker 0.28 + 0.54, folder 0.14 + 0.17, bench-pacer 0.11 + 0.24, bench-backgroun 0.11 + 0.11, C2 CompilerThre 0.06 + 0.03, ZWorkerYoung 0.05 + 0.02 |

Stores took 6.3 cores.
Gateways took 11.8 cores.
Drivers took 29.5 cores.

| Each driver's calls, in ms | Half of the drivers | 90% | The last |
| --- | --- | --- | --- |
| Confirmed p50 | 28 | 37 | 39 |
| Visible p99 | 2,064 | 3,260 | 5,308 |

| The slowest drivers | Visible p99 | Its generator's p99 | Cores | Withheld | In its worst second |
| --- | --- | --- | --- | --- | --- |
| 8 | 5,308 | 6.2 | 1.4 | 1% | 5% |
| 0 | 3,457 | 3.2 | 1.4 | 0% | 3% |
| 9 | 3,260 | 19.7 | 1.3 | 1% | 4% |

**Why the last were last.** The slowest drivers lost next to no time to their hosts, so they waited for others. The bad seconds have three causes:

- **The leader's collector.** Each of Shenandoah's six cycles, of about a second, slowed the leader, and five came with an ordinary p50 of 90 ms or more. We infer that its barriers and its thread both cost the leader.
- **A checkpoint,** which takes two thirds of a core for 8 s. The leader's thread then awaits a core for a third of the time. When a cycle fell into one, the leader made 35,000 commits a second, and the backlog lasted 15 s.
- **Stalls of 0.5 to 0.8 s for about 1% of the calls,** in about a dozen of the seconds, while the leader was calm. The header lost a third of its commits in those. We did not trace them.

### Faults

| | Goal | Measured |
|---|---|---|
| The leader freezes: failed calls | 0 | **282,765** |
| Its successor's first seconds, in thousands of 58 | | 8, 32, 30, 38, 35, 37, 40, 44, 49, 41, and then 17 and 15 as the old leader came back |
| Ordinary calls are normal after | 2 s | Not within 40 s, on any driver |
| All stores restart: from their start until they listen; lead; commit | ; ; 6 s | 6 to 8; 14; 17 s |
| From their start until ordinary calls are normal, for half of the drivers; 90%; the last | 9 s | 50; 50; 53 s |

0.5.0 had failed 196,657 calls and committed after 13.5 s, on quicker hosts. We did not strike it on these. Hot entries now keep their rate through a failover, and no ordinary call is refused in the first three seconds. But the successor stays under the offered rate for twenty.

### What stands in the way

**The leader's thread ends near 68,000 commits a second on these cores, which is 13% of slack.** So a second's loss takes eight to make up, and a collection, a checkpoint, a compiler or a returning follower each cost more than that. It is still bound by computing: 9.7 µs a commit, where the prototype's took about 6 on earlier hosts.
In order of what they might give:

1. Take applying off that thread (17%), and make turns and lone attempts cheap (a quarter, and more in a backlog).
2. Give it back the quarter of its time for which it awaits a core, by priorities, or by fewer threads that wake each other.
3. Keep collections and checkpoints from meeting, let a leader write its checkpoint slowly or take a follower's, and allocate less.
4. Let followers serve copies, and a returning replica's catching up.
5. The holder's way takes 10 ms where the prototype's took 2.5 on earlier hosts. A driver's threads still await a core for longer than they run.

## The fifth visit

### The question

The leader's thread, the stores' objects, the lane and the client are to be redesigned. Which frames, the kernel's among them, take their time on small machines? And if the leader had slack, as it has at half of the rates, what would a failover still cost?

### The answer

**With slack, a frozen leader failed no call.** These are single runs of `79dd86aae`, with heaps of 12 GB and 6 GB, and cost 27 core-hours. The hosts were bad: the prototype's handoff was 8.9 ms, and three drivers lost over 40% of their time.

| Times in ms | Commits a second | Ordinary p50; p99 | Handoff | Floor, loaded; idle | Failed calls |
|---|---|---|---|---|---|
| Calm, 40 s | 59,466 | 116; 3,949 | 22.6 | 10.6; 7.5 | 5,129 |
| Half of the rates, and the leader freezes | 30,000 | 30; 500 | | | 0, and the p99 was as before after 4 s |

The leader's thread ran for 67% of the time. Deciding bundles was 27% of that, applying and answering 17%, lone attempts with their turns 17%, and copies for hubs 10%. Its JVM allocated over 500 MB a second.
In a driver, 16% of the JVM's time went to sleeping and waking, as four loops and five workers each had little to do. The profiles guided the work on [the leader](../../decisions/store), [the client](../../decisions/client) and [the lane](../../decisions/gateway/what-a-lane-pays-for.md).

## The sixth visit

### The question

Stores keep larger pages and pace their checkpoints, stale attempts are denied from their bytes, and an idle client loop runs bodies itself. Does the port now run with default settings, and in which steps does a handoff spend its time? What do a longer beat, fewer batches, fewer client loops and a heap in huge pages gain where a wake-up is dear?

### The answer

**The port ran with default settings, and no ordinary call failed, even with a frozen leader.** These are single runs of `fba6a9ca8` with stamps, and cost 42 core-hours.

| Times in ms | Ordinary p50; p99 | `hotEntry` p99 | The header's p50; p99 | Handoff | Floor, loaded; idle | Failed calls |
|---|---|---|---|---|---|---|
| The prototype, 12 s | 22; 50 | 92, confirmed | 24; 205 | 6.5 | | 0 |
| Calm, 56 s | 24; 111 | 309 | 356; 2,916 | 9.0 | 6.3; 5.8 | 0 |
| With switches, 110 s | 26; 153 | 336 | 109; 6,947 | 9.6 | 7.4; 5.1 | 6 |
| The leader freezes, 60 s | 27; 1,221 | 1,327 | 4,751; never | 10.5 | 8.8; 6.4 | 465, all of the header, which was 5 s behind before |

The leader's thread ran for 45% of the time. Its successor made 18, 41, 72, 82 and 79 thousand ordinary commits in its first seconds, and half of the drivers were normal after 5 s.
The tails had three causes: [drivers' heaps that grew](../../decisions/host/collector.md#drivers-on-machines-of-their-own), leases of hundreds of ms that one stalled holder had bought, and [a reader of all shares that changed gateways](../../bugs/a-reader-of-all-shares-stands-still.md).

## The seventh visit

### The question

Drivers have fixed heaps, followers serve the copies, and a stall buys no long lease. What is left of the tails? What do the variants of the leader's sockets, of races and of the client's loop gain, and how long does a restart of all stores take now?

### The answer

**The tails now follow the time that the host withholds from the leader's machine.** These are single runs of `74532ac59` with stamps, and cost 44 core-hours. No run had a violation.

| Times in ms | Ordinary p50; p99 | `hotEntry` p99 | The header's p50; p99 | Handoff | Floor, loaded; idle | Failed calls |
|---|---|---|---|---|---|---|
| The prototype, 15 s | 19; 43 | 70, confirmed | 17; 46 | 3.1 | | 0 |
| Calm, 90 s; the leader's host withheld 0.7 cores | 25; 107 | 208 | 142; 1,827 | 9.5 | 7.8; 4.9 | 0 |
| With switches, 130 s; it withheld 0.03 | 21; 98 | 293 | 31; 3,129 | 7.8 | 4.9; 4.6 | 0 |

In seconds in which the leader's machine lost under a quarter of a core, the header's confirmed p50 was mostly 10 to 25 ms. With a whole core lost it was 100 to 1,000. The second run's p99 is the backlog of its first 13 s, which the start had left.
With the calm leader, a handoff took 5.05 ms at the median and 7.3 on average. A tenth of them followed a holder that had failed, and took 16.6. From a grant to the next attempt, both ways took 2.9 ms, the wait for the durable view 1.9, and the body with its sending 0.4.

After a restart of all stores they listened in 3.5 s, had a leader in 9.3, and committed in 11.5. Ordinary calls were normal 29 s after the start. For 3.5 s only TLS handshakes and compilers ran.

Half of the drivers had the servers' limits on inlining in the calm run, and took 1.14 cores for the others' 1.23. That is one run on unequal hosts, so it is not adopted.

## The eighth visit

### The question

Three ports run apart from each other, each on 43 machines. Does a reader of all shares now stay current, through the start and through a frozen leader? Should the leader's second thread read in lumps? And is G1, which has no barrier on reads, better for a store now that its objects lie in large pages?

### The answer

**The hosts were too bad for any of the three runs to count,** with queued p99s of the idle floor of 95 to 196 ms. Three ports at once may have crowded each other's hosts. They are of `2b7e83060`, had three stores each, and cost 68 core-hours. None had a violation, and each showed a weakness.

- **A reader's view stood still for 94 s,** and 5,938 calls failed. The gateways that held all shares had nearly full default heaps, of a quarter of their machines. The default is now half.
- **After a frozen leader nothing committed for 10 s, and 657,920 calls failed.** The other follower had had a quarter of its time for 20 s. The election took 0.45 s, but the new leader sent that follower a whole checkpoint, as it did for any that was 1,000 entries behind.
- **The port with G1 on two stores collapsed,** and failed 440,693 calls. Its pauses were 4 to 10 ms, twice a second, and its leader's host withheld a core. The run cannot tell those apart, and Shenandoah stays.

## The ninth visit

### The question

Where does the time go now, in five minutes with default settings? What do a frozen leader, a rolling restart and a restart of all stores cost at the full rate?

### The answer

**On bad hosts the header still fails, and that takes the slack of everything else.** These are single runs of `b5a1630c7` with default settings, and none had a violation. The idle floor's queue had a p99 of 42 ms in the calm run, so that run counts, as a miss. The limit is counted as in the first visit.

| Times in ms | The limit | The prototype, before; after | Hawser, 300 s |
|---|---|---|---|
| Commits a second; failed calls | | | 59,931; 22,720 |
| An ordinary call until confirmed, p50 | 7 | | 28 |
| Until visible, p99 | 27 | 96; 238 | 2,195 |
| The handoff, on a floor of 5.6 idle and 12.3 loaded | 4.2 | 6.0; 7.3 | 16.6 |
| The header until visible, p99 | 42 | 303; 360 | never; 11,735 failed |

An ordinary call waited on average for 53 ms in its process's queue, 44 for its answer and 11 for the watcher's frame.

| Machine | Computing | Kernel | Awaiting the disk | Withheld | Idle | MB/s to disk | Threads' cores: running + awaiting a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Store 1 | 27% | 29% | 3% | 6% | 35% | 59 | store 0.53 + 0.23, lane 0.43 + 0.22, objects 0.33 + 0.12, sockets 0.19 + 0.19, disk-history 0.16 + 0.08, disk-log 0.08 + 0.12, disk-checkpo 0.07 + 0.04 |
| Store 2 | 15% | 17% | 4% | 19% | 44% | 59 | objects 0.33 + 0.05, store 0.26 + 0.06, disk-history 0.16 + 0.03, lane 0.15 + 0.05, disk-log 0.07 + 0.04, disk-checkpo 0.06 + 0.02 |
| Store 3 | 16% | 19% | 4% | 12% | 47% | 59 | store 0.35 + 0.06, objects 0.31 + 0.04, disk-history 0.16 + 0.03, lane 0.14 + 0.05, disk-log 0.08 + 0.04, disk-checkpo 0.07 + 0.02 |
| The median gateway | 13% | 25% | 0% | 11% | 48% | 0 | lane 0.40 + 0.10 |
| The busiest gateway | 24% | 25% | 0% | 11% | 37% | 0 | lane 0.47 + 0.19, copies 0.23 + 0.06 |
| The median driver | 24% | 21% | 0% | 12% | 40% | 0 | client 0.71 + 0.43, folder 0.13 + 0.08, bench-pacer 0.09 + 0.13, bench-backgroun 0.08 + 0.05, Shenandoah GC T 0.06 + 0.03 |
| The busiest driver | 31% | 23% | 0% | 7% | 37% | 0 | client 0.88 + 0.51, folder 0.16 + 0.10, bench-backgroun 0.10 + 0.06, bench-pacer 0.10 + 0.15, Shenandoah GC T 0.07 + 0.05, worker 0.05 + 0.11, C2 CompilerThre 0.05 + 0.01 |

Stores took 4.9 cores.
Gateways took 10.1 cores.
Drivers took 24.6 cores.

| Each driver's calls, in ms | Half of the drivers | 90% | The last |
| --- | --- | --- | --- |
| Confirmed p50 | 26 | 46 | 76 |
| Visible p99 | 1,065 | 3,883 | 8,847 |

| The slowest drivers | Visible p99 | Its generator's p99 | Cores | Withheld | In its worst second |
| --- | --- | --- | --- | --- | --- |
| 5 | 8,847 | 34.3 | 1.3 | 46% | 76% |
| 8 | 5,210 | 21.5 | 1.2 | 46% | 69% |
| 18 | 3,883 | 3.9 | 1.2 | 12% | 46% |

**Why the last were last.** The two slowest drivers lost 46% of their time to their hosts, and each follower lost up to three cores for seconds on end. The header's queue never emptied. The entries queued too, and their turns then filled the leader's lane, which took 0.43 cores where it had taken 0.24.

With a frozen leader 11,279 calls failed, but the idle floor was 28 ms, so that run counts neither way. After a restart of all stores they had a leader in 9.7 s and committed in 11.9, so putting begun handshakes first gained nothing that shows. We gave the machines back before a rolling restart had ended, and have no figure for it. The visit cost 84 core-hours.

### What stands in the way

1. **The handoff is 2.5 to 3 times the prototype's,** and the header needs under 10 ms. A third of it is the tail: holders that are late, and a leader's machine that loses cores.
2. **Our own load doubles the floor.** Gateways and clients send as many packets as the prototype's, but take three times its processor time.
3. **Queued entries fill the leader's lane.** We suspected their turns by the shortcut, as in the fourth visit. With those going by the gateways, the lane took 0.21 cores, but the handoff was 16.2 ms as before, and 126,415 calls failed. That is one run of 120 s on the same machines, in which one follower lost 37% of its time and a view stood still for 42 s. So the shortcut stays.
4. A successor drains a backlog at about 80,000 commits a second, so each second that is lost takes three to make up.

## The tenth visit

### The question

In [the crowd](../../decisions/verify/crowd.md#the-crowd-of-060), queued entries filled the leader's one lane for minutes. Does a second lane on the stores end that? And what do a rolling restart, a lost follower, a lost gateway, a starved leader and a restart of all stores cost at the full rate?

### The answer

**A second lane does not end the queue, and on these hosts 0.6.0 did better than 0.5.0.** Each is one run after 45 s of warm-up, and none had a violation. The hosts withheld up to 44% of a store's time, and most runs' idle floors are too bad for them to count. The visit cost 103 core-hours.

| Calm for 75 s; times in ms | One lane | Two lanes | 0.5.0 | With room for ordinary calls |
|---|---|---|---|---|
| Commit | `222217444` | `222217444` | `e442b918` | `c301c3564` |
| The idle floor; its queued p99; the loaded floor | 6.5; 57; 21.2 | 12.1; 582; 18.3 | 5.1; 57; 10.3 | 5.7; 67; 9.1 |
| Handoff | 34.8 | 26.1 | 39.0 | 19.1 |
| `status` until visible, p50; p99 | 74; never | 74; 7,700 | 61; 6,029 | 30; 2,556 |
| `hotEntry`, p50 | 1,458 | 766 | 1,294 | 65 |
| Failed calls | 87,849 | 39,295 | 29,173 | 14,055 |
| Clients' cores | 26.6 | 26.4 | 33.8 | 26.8 |

With two lanes the entries still queued throughout, and the lanes waited for a core almost as long as they ran. The default stays.
The last run has the repair (`4b0d62c38`) that keeps a process's hot calls from filling its window. Its entries did not queue, so it does not prove that repair. Eighteen of its twenty drivers had a p99 of 77 to 465 ms. One lost a third of its time to its host. The other failed 11,000 calls in 15 s with stale views, although its host withheld little. Its compiler, collector and workers were busy, and we did not find the cause.

The faults were played on `222217444`, while the entries queued and 1,000 to 4,000 ordinary calls failed each second **before** any fault. So they show the stalls, but say little of failed calls.

| Fault | Longest time without a commit | Thousands of ordinary commits in the next seconds, of 58 | Failed in the run |
|---|---|---|---|
| A rolling restart: the first leader | 0.38 s in the whole run | 17, 10, 49, 47, 56, 62, 58, 87 | 267,473 |
| Its successor, 36 s later | | 36, 12, 21, 46, 55, 69, 72, 80 | |
| Its follower, and its gateway | | No dip that stands out | |
| A follower freezes for 10 s | 0.17 s | No dip that stands out | 126,824 |
| A gateway freezes for 10 s | 0.12 s | No dip at first, and about 30 for four seconds after its return | 151,655 |
| The leader gets half of its time | 0.40 s. The lead moved after 2 s | 38, 13, 8, 34, 50, 81, 79, 85 | 126,975 |

So a planned change of leader still costs about two seconds of commits, as a frozen leader does. The successor is cold.

## The eleventh visit

### The question

What are the release's own figures, in three runs of five minutes and with a frozen leader?

### The answer

**On fair hosts the release is nearly as quick as the prototype, and misses the number with it. It has no slack for a bad minute.** These are runs of `eef4f545a` with default settings, and none had a violation. [performance.md](../../../docs/performance.md#many-machines) has their figures. The visit cost 108 core-hours.

| Times in ms | The limit | The prototype, before | Hawser, the first run |
|---|---|---|---|
| An ordinary call until confirmed, p50 | 7 | 12 | 13 |
| Until visible, p99 | 27 | 51 | 62 |
| The handoff, on a floor of 4.8 idle and 5.0 loaded | 3.6 | 5.9 | 7.2 |
| The header until visible, p99 | 25 | 139 | 152 |

The limit is counted as before. In that run an ordinary call waited on average for 0.6 ms in its body, 13.8 for its answer and 7.3 for the watcher's frame, and not at all in its process's queue.

| Machine | Computing | Kernel | Awaiting the disk | Withheld | Idle | MB/s to disk | Threads' cores: running + awaiting a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Store 1 | 16% | 22% | 3% | 1% | 57% | 59 | store 0.38 + 0.06, objects 0.23 + 0.02, lane 0.15 + 0.04, sockets 0.13 + 0.04, disk-history 0.12 + 0.01, disk-log 0.07 + 0.03 |
| Store 2 | 20% | 21% | 5% | 3% | 50% | 61 | objects 0.38 + 0.03, store 0.38 + 0.05, disk-history 0.17 + 0.02, lane 0.16 + 0.04, disk-log 0.12 + 0.04, disk-checkpo 0.08 + 0.01 |
| Store 3 | 13% | 16% | 3% | 5% | 61% | 60 | objects 0.25 + 0.01, store 0.24 + 0.02, disk-history 0.13 + 0.01, lane 0.10 + 0.02, disk-log 0.07 + 0.02 |
| The median gateway | 12% | 26% | 0% | 4% | 53% | 0 | lane 0.38 + 0.08 |
| The busiest gateway | 26% | 25% | 0% | 5% | 40% | 0 | lane 0.53 + 0.17, copies 0.24 + 0.04 |
| The median driver | 23% | 23% | 0% | 5% | 49% | 0 | client 0.71 + 0.31, folder 0.12 + 0.05, bench-pacer 0.10 + 0.09, bench-backgroun 0.08 + 0.03, Shenandoah GC T 0.05 + 0.02 |
| The busiest driver | 29% | 27% | 0% | 3% | 40% | 0 | client 0.85 + 0.52, folder 0.14 + 0.09, bench-pacer 0.11 + 0.15, bench-backgroun 0.10 + 0.05, Shenandoah GC T 0.06 + 0.04 |

Stores took 4.1 cores.
Gateways took 9.3 cores.
Drivers took 23.4 cores.

| Each driver's calls, in ms | Half of the drivers | 90% | The last |
| --- | --- | --- | --- |
| Confirmed p50 | 13 | 15 | 20 |
| Visible p99 | 57 | 82 | 114 |

| The slowest drivers | Visible p99 | Its generator's p99 | Cores | Withheld | In its worst second |
| --- | --- | --- | --- | --- | --- |
| 11 | 114 | 6.9 | 1.3 | 26% | 51% |
| 10 | 94 | 1.3 | 1.1 | 3% | 24% |
| 0 | 82 | 1.3 | 1.1 | 3% | 24% |

**Why the other two failed.** The third run failed no call for 260 s. Then the leader's host withheld 1.6 to 2.3 cores, and that of a follower as much, and the entries queued. In the second, the lead had been moved off a starved store during the warm-up, and the header's backlog from that lasted until second 70. Its last 20 s failed 13,462 calls, while the leader's host withheld 1.3 cores.
In the third run the entries queued and **no ordinary call failed,** which is what `4b0d62c38` was for.

**The frozen leader.** In the second and third run its successor was server 2, whose machine seems the slowest of the three. As the leader of a calm run its thread took 57%, where server 1's took 38 to 40%.

| Run | Thousands of ordinary commits in the first seconds, of 58 | Ordinary calls were normal after | Failed calls |
|---|---|---|---|
| 1 | 30, 80, 63, 58 | 2 s | 901, all of the header, which was 5 s behind before |
| 2 | 13, 29, 33, 36, 37, 47, 45, 58 | Not within 30 s | 96,622 |
| 3 | 18, 56, 63, 56, 63, 50, 70, 75 | 13 s | 1,299, all of the header |

In the second run the successor stayed under the offered rate for seven seconds, although its host withheld little. Its compilers were busy, so we suspect cold code, but we took no profile.

### What stands in the way

1. **The way to the holder and back** takes 2.9 to 4.0 ms, on a floor of 2.0. With a handoff of 7 ms, the header is busy for seven tenths of the time, so any stall leaves a queue. On these machines the prototype missed the number too.
2. **Queued entries are a second stable state,** in which every call on an entry needs a turn, and the turns fill the leader's lane.
3. **A successor is cold,** in spite of its shadow, and has too little slack on a slow machine to make up for that.
