# The port on 43 machines

A *visit* is one set of rented machines, whose hosts differ from the last set's. Each has 3 stores of 6 cores, 20 gateways of 3 and 20 drivers of 4, and runs `peak` with TLS and default settings. [The visits of 0.6.0](../0.6.0/real-machines.md) came before.

## The first visit

### The question

Both clients now keep queued entries off the shortcut. Does that end the storm at full size? And which packets, wake-ups and frames take the time of gateways and clients where a packet is dear? One machine holds only a quarter of the port, and its packets cost next to nothing.

### The answer

**The storm was not over.** This is one run of `f3721ba84` for 60 s, on bad hosts, and 42,264 calls failed. The idle floor's queue had a p99 of 375 ms, so it counts neither way. The visit cost 30 core-hours.

The limit of an ordinary call is six hops and an fsync, and a beat until it is visible. That of the handoff is three quarters of the idle floor of 9.3 ms.

| Times in ms | The limit | The prototype | Hawser: typical; the slowest 1% |
|---|---|---|---|
| An ordinary call until visible | 12, and 32 at p99 | 31; 84 | 98; 8,061 |
| An entry | | 35; 262, confirmed | 7,307; failed |
| The handoff | 7.0 | 8.9; 21 | 25.5; 264 |

| Machine | Computing | Kernel | Awaiting the disk | Withheld | Idle | Threads' cores: running + awaiting a core |
| --- | --- | --- | --- | --- | --- | --- |
| The leader | 30% | 29% | 4% | 9% | 27% | store 0.76 + 0.19, objects 0.36 + 0.15, sockets 0.29 + 0.25, lane 0.20 + 0.17, history 0.20 + 0.11 |
| The followers | 27%, 16% | 23%, 18% | 5% | 14%, 42% | 31%, 19% | store 0.49 and 0.25, objects 0.49 and 0.34 |
| The median gateway | 15% | 24% | 0% | 11% | 43% | lane 0.42 + 0.13 |
| The median driver | 27% | 22% | 0% | 14% | 31% | client 0.80 + 1.29, folder 0.13 + 0.16 |

Gateways took 11.2 cores, and drivers 28.8. Half of the drivers had a confirmed p50 of 90 ms, 90% had 166, and the last 2,294. Two of the three slowest lost 56% and 39% of their time to their hosts.
The header was down to 24 commits a second while the load was still at a quarter, so the leader's work was not what started it. A holder took 44 ms on average, and an entry's 51.
A second run tried [priorities and slices](../../decisions/store/the-leaders-packets.md#priorities-and-slices).

## The second visit

### The question

The header fell behind while the leader was still idle. In which steps does a handoff spend its time, by stamps on all machines? And is the storm kept up by the leases of stalled holders, so that a flat, short lease ends it?

### The answer

**A flat lease made it worse, and all that passed the leader's machine was slow.** The hosts were fair, and the prototype's handoff took 4.6 ms. But the leader's cores were 1.8 times as slow as both followers', and the lead stayed there. Without the variants our handoff took 11.0 ms. The visit cost 16 core-hours, and led to [the quickest host](../../decisions/host/quickest-host.md) and to the next question.

### A handoff step by step

[stamp.py](real-machines/stamp.py) puts stamps into a checkout, and [handoff.py](real-machines/handoff.py) joins them. It sets each machine's clock by the least delays both ways, so it cannot tell which way of a round trip is the slower. [Try.java](real-machines/Try.java) switches variants within a run.
These are means and medians in ms. The steps from the lane on are of the handoffs that the first holder won.

| Step | The second visit | The third, on bad hosts | The fifth, on middling ones |
|---|---|---|---|
| From the proposal until the first replica has applied it | 3.5; 2.9 | 4.4; 4.0 | 3.4; 2.7 |
| Of that, the append's hop | 1.6; 1.1 | 2.0; 1.7 | 1.6; 1.2 |
| And beside it, the leader's own sync | 2.3; 1.5 | 1.5; 1.0 | 1.8; 1.1 |
| To that replica's lane | 0.4; 0.1 | 0.6; 0.3 | 0.5; 0.1 |
| Until the turn begins in the client | 2.2; 1.1 | 3.3; 1.9 | 1.8; 1.1 |
| The run | 0.4; 0.2 | 0.8; 0.2 | 0.2; 0.1 |
| To the leader's lane | 2.5; 1.7 | 2.1; 1.6 | 1.9; 1.3 |
| To its group's thread, and deciding | 0.9; 0.4 | 0.4; 0.2 | 0.4; 0.2 |
| What late holders add | 1.0 | 3.4 | 0.7 |
| **The handoff** | **11.0; 8.4** | **14.9; 10.5** | **8.7; 6.8** |

No step is long. Each has a mean far above its median, as each wakes a thread, and often a virtual core that its host must first run again.

## The third visit

### The question

The leader's machine spends more on its 27,000 packets a second than on deciding. What does a handoff gain if gateways send it fewer, if followers pass them on, if batches are further apart, or if the entries' turns keep off it? And what does a successor do in its first seconds?

### The answer

**None of [eight variants](../../decisions/store/the-leaders-packets.md) shortened the handoff.** The hosts were bad, the prototype's run broke off, and the visit cost 32 core-hours.
One driver failed 21,000 calls with stale views. [Its compilers had taken a third of what its host left](../../decisions/client/a-starved-client.md).
After a frozen leader the election went to the worst machine, which made 19, 20, 40, 48, 47, 45, 37 and 29 thousand ordinary commits in its first seconds. That led to [a successor's choice](../../decisions/host/what-a-change-of-leader-costs.md).

## The fourth visit

### The question

Clients and gateways now wake less often and send fewer packets, and a queued turn costs one attempt. What does that gain? And do several holders at once shorten the handoff on real hosts, as they do in the simulation?

### The answer

**The hosts were too bad to tell.** The prototype's header collapsed too, with a handoff of 14.5 ms. The stores lost 20 to 40% of their time, our handoff took 32 ms, the entries waited 5 s, and 41,067 calls failed. In a second run of 60 s only the header failed calls, but for one entry. Gateways took 9.7 cores, and drivers 22.6. The visit cost 31 core-hours.

## The fifth visit

### The question

The fourth visit's hosts were too bad to tell anything. What do long hope, three holders at once, a polling holder, raced entries and a shorter beat for the hot share each gain? And what do hand-overs and a frozen leader cost now?

### The answer

**No entry and no ordinary call failed, and none of [the variants of turns](../../decisions/store/stalled-holders.md#on-43-machines) gained.** The prototype had a handoff of 3.8 ms just before, but the hosts grew worse. In 128 s the header failed 159 calls, and the handoff took 9.3 ms. Gateways took 7.7 cores, and drivers 20.0. The shorter beat for the hot share cost nothing that showed, and took 15 ± 17% off the entries' median, so it was adopted. The visit cost 29 core-hours.

- **The header fell behind whenever the leader's host withheld over a core,** and caught up at about 125 commits a second.
- **The withheld time follows the lead.** One store lost 0.4 cores before it led, 1.3 to 1.8 as the leader, and 0.2 afterwards. So a move of the lead, of which there were three, partly chases its own tail.
- In the calmest seconds the header's p99 was 51 to 100 ms, the ordinary calls' 57 to 70, and the entries' 83 to 130.

In a second run all three stores lost 20 to 27%, and the header failed 2,640 calls. After a frozen leader the ordinary calls made 39 and 78 thousand commits, and were normal in the third second. Two planned hand-overs each bounced on to a further store, and the first failed about 600 ordinary calls.

## The sixth visit

### The question

What are the figures of the build as it stands, in three runs of five minutes, with a frozen leader, a rolling restart and a slow spell?

### The answer

**On fair hosts no fault failed a call, and the entries are now the slowest class.** These are single runs of `adbc3a1bf`, after 45 s of warm-up. The prototype had a handoff of 3.9 ms before them, and a p99 of 42 ms for the header. The visit cost 45 core-hours.

| Times in ms | A frozen leader, 45 s | A rolling restart, 75 s | All three stores have a quarter of their time for 4 s |
|---|---|---|---|
| Failed calls | 0 | 0 | 0 |
| Thousands of ordinary commits in the next seconds, of 58 | 26, 72, 76, 57 | 53 at the least | 92, over 100, 84, 61 |
| Ordinary calls and entries are normal after | 3 s | | 4 s |
| The header is | 14 s | 22 s after the second change of leader | 14 s |
| The header's p99 over the run | 1,974 | 4,817 | 5,734 |
| Mean handoff; idle floor | 7.6; 4.6 | 9.0; 5.0 | 9.0; 5.2 |

In the calm seconds of the first run, the header's p99 was mostly 42 to 70 ms, the ordinary calls' 59 to 93, and the entries' 83 to 180. Seven seconds after the slow spell, about 2% of the calls stood still for up to 4 s, which we did not trace.

**The savings in packets have made an attempt slower.** An ordinary call is confirmed after 20 ms, where 0.6.0's best run took 13. One edit in a hundred meets four or five rivals in its neighbourhood, each an attempt apart, so its p99 is a multiple of that time. Writers of hot keys were then exempted from the client's naps.
A fourth run switched [five ways to shorten an attempt](real-machines/the-entries-window.patch), but the hosts of two stores then withheld 36 and 41%. It failed 9,819 calls, and its errors were 40% and more. It showed only that the client's naps save the drivers 12 ± 4% and the gateways 10 ± 3%. The trial should be repeated.

## The seventh visit

### The question

The sixth visit's hosts had turned bad before its long runs. What are the figures over five minutes, on fresh machines?

### The answer

**These hosts were bad from the start, and the number is missed.** [performance.md](../../../docs/performance.md#many-machines) has the runs of `38fdb2013`. The prototype's run broke off, as on the other bad hosts. No run had a violation, and the visit cost about 68 core-hours.

### Where the time goes now

This is the first of those runs. The limits are counted as in the first visit, from the idle floor of 12.9 ms.

| Until confirmed and visible, ms | The limit | Typical | The slowest 1% |
|---|---|---|---|
| An ordinary call | 17, and 37 at p99 | 40 | 223 |
| An entry | | 55 | 1,384 |
| The header's handoff | 9.7 | 9.4 | 45 |

| Machine | Computing | Kernel | Awaiting the disk | Withheld | Idle | Threads' cores: running + awaiting a core |
| --- | --- | --- | --- | --- | --- | --- |
| Store 2, which led longest | 20% | 24% | 3% | 12% | 39% | store 0.44 + 0.15, objects 0.30 + 0.07, lane 0.18 + 0.11, history 0.15 + 0.05, sockets 0.12 + 0.11 |
| The others | 13%, 15% | 20% | 4% | 20%, 22% | 42%, 39% | store 0.29 and 0.28, objects 0.24 and 0.28 |
| The median gateway | 14% | 21% | 0% | 11% | 48% | lane 0.31 + 0.07 |
| The median driver | 19% | 17% | 0% | 9% | 52% | client 0.55 + 0.18, folder 0.10 + 0.05 |

Half of the drivers had a confirmed p50 of 25 ms, 90% had 39, and the last 40. Their visible p99s were 225, 684 and 2,916. The slowest driver's host withheld only 2%, so it waited for others, and we did not trace for whom.
**No machine was busy, and the header waited for its chain of hops.** The entries queued in bad spells and drained after each, so the storm no longer keeps itself. The lead moved about once a minute.

## What stands in the way

1. **The header needs a handoff well under 10 ms, and ours is twice the prototype's on fair hosts.** A handoff wakes about ten threads on three machines, and each waking may wait for a host. With a tenth of the stores' time withheld it takes 12 ms. Fewer packets, priorities, polling and several holders at once did not shorten it. What is left is to wake fewer threads: the group's thread could serve the shortcuts itself, and followers could count each other's disks. Only a handoff of two hops, with the attempt sent to all replicas, would change its kind.
2. **The entries' p99 is about five attempts long,** and an attempt takes 20 ms where the prototype's takes 10. Gathering and naps make up much of the difference, and they are what saves the cores.
3. **The header has a quarter of slack at best,** so a second that is lost takes four to make up.
4. **On bad hosts ordinary calls are still refused,** 11,547, 35,119 and 3,485 in the three runs. We have not told how many of those the new [cut of growing queues](../../decisions/client/cutting-a-growing-queue.md) adds.
5. Gateways and clients have flat profiles, with a third or more of their time in the kernel and in TLS.
