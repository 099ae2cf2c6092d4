# Overload, herds and pileups

**Status: partly replaced.** The window, the backlogs and the allowance for slow spells gave way to [admission](admission.md). Work still waits in the process.

Every figure here is from a machine whose load average was between 35 and 150 on 32 cores, from other work. Unless stated, the run is
`peak --scale 0.03` (95 processes, about 2,000 commits a second), with three servers pinned to three cores and the driver to nine. The other work
used those cores too, so **capacity drifted during a run by more than the 10% that the goodput target allows**. Single runs; read them for their shape.

## The problem

A lane shed work only once most votes took 400 ms. By then the loop was closed: a late view is a stale snapshot, a stale snapshot loses, a loser takes a turn
and runs again, and that makes views later. Transactions ran until their deadline and ended as conflicts or unknowns, and each unknown cost a resolve in
every group. With `--rate 2`, the cluster fell into this state during the warm-up and never left it: 3.3 attempts a commit, hot entries at 3 a second of 400,
views stalled for 6.8 s, and 24 elections in the logs, where a run without trouble has about 10 (its start, and the counting of memory at its end).

## Where should work wait?

Only the process sees the whole delay, from sending to its own view, whichever of lane, leader, hub or its own loop is the slow one. And only there
can work wait *before its body runs*, without a snapshot to go stale. So the limit is in the client (`Window`), and the lane's stays as a backstop.
Lowering the lane's 400 ms was not built: it sees neither the hub nor the frames, and can only refuse, which a closed loop must never be.

| Option | Capacity a second | Goodput | Normal after | Conflicts | Unknown | Longest view stall |
|---|---|---|---|---|---|---|
| The lane alone | 3,919 | 108% | 14.9 s | 11,137 | 965 | 3.6 s |
| The lane alone, `--rate 2` | collapsed beforehand | | never | 31,242 | 5,027 | 6.8 s |
| A: a window cut by delay, down to 4; target 50 ms | 4,879 | 50% | 11.9 s | 2,728 | 234 | 0.5 s |
| B: never below the best recent rate, target 80 ms; queues cut to a second's work | 6,434 | 93% | 4.9 s | 714 | 10 | 0.5 s |
| B, and noticing a longer way | 3,612 | 82% | 7.9 s | 762 | 76 | 1.2 s |
| **C: that, and giving up stale calls early** | 5,031 | 73% | 4.0 s | 508 | 0 | 0.9 s |
| C again | 2,217 (understated) | 162% | 4.0 s | 151 | 0 | 0.8 s |
| C, `--rate 2` | 5,207 | 97% | see below | 617 | 0 | 0.7 s |
| C, after 30 s of warm-up on all twelve cores | 7,889 | 80% | 9.0 s | 5,075 | 0 | 0.5 s |

**These did not show the target of 90%.** The last run held about 90% for five seconds and then sank to 53%, while commits came to need 1.5 attempts. The likely cause is
that a call which waits for a turn frees its room in the window, so new work keeps running into a growing convoy of turns. That was so: see [the convoy](#the-convoy).

With `--rate 2` the usual load is 77% of the capacity. The median was normal 6 s after the overload, but a few hot transactions a second were still refused,
so the run never had three normal seconds.

What went wrong on the way:

- **A starved the busy processes.** Ninety quiet consoles never reach a window of 4, so they kept the delay up, and the four services that send most
  of the work gave way until they had nothing. Hence the floor of best recent rate times allowed delay.
- **A's queue only stopped growing.** When throughput then halved, calls waited in it for their whole deadline. Now it is cut to what it serves in a second.
- **B took a longer way for overload, for ever.** In virtual time, a cluster that moved 200 ms away left the window decaying by 5% a second, just fast enough
  to look healthy. A process now remembers its rate for longer, and on losing 30% of it with no cure, accepts the delay.
- **Calls left the queue 100 ms before their deadline**, and became unknowns. The margin is now three times the recent delay.

## The convoy

These runs are `peak --scale 0.05 --fault overload` (158 processes), with servers and driver together on 16 cores that nothing else used. The machine's other 16 were overloaded
(load 40 to 290), and in one sampled run the host withheld 0.7 to 2 cores.

We counted the calls in each stage, every second. Calls that awaited turns on *ordinary* keys went from 300 to 7,700 in eight seconds, since each ticket holds off younger attempts,
which then ask for turns. And a rerun that had waited 250 ms for a thread gave up its room, so the busier the process, the more work it let in.

| Window | Overload | Capacity a second | Goodput | Normal after | Ran out of time |
|---|---|---|---|---|---|
| As before | 12 s | 8,473 | 92% | 15.8 s | 6,778 |
| | 12 s | 9,891 | 86% | 9.9 s | 20,228 |
| Waiters for turns take up to 3/4 of it; waiters for a thread keep their room | 12 s | 10,840 | 104% | 3.9 s | 558 |
| And it shrinks while most await turns | 12 s | 10,251 | 110% | 4.9 s | 272 |
| And a longer way is believed only after two bad seconds | 20 s | 6,479 | 118% | 6.9 s | 293 |
| **And the delay includes the wait for a thread** (with the counters) | 20 s | 9,288 | **88%** | 3.9 s | 482 |
| The same, without them | 20 s | 12,176 | 100% | 5.9 s | 557 |
| | 20 s | 11,128 | 106% | 7.9 s | 479 |
| | 20 s | 10,580 | **87%** | 2.9 s | 323 |
| A later build, while the load on the machine fell | 20 s | 10,345 (understated) | 170% | 1.9 s | 504 |

**Recovery is within 10 s in every run since, and goodput is not always 90%.** The steps after the first were chosen from the counters; single runs this noisy cannot rank them.
Goodput passes 100% because the search stops at the first rate that is not carried, and batches grow beyond it.

What was left then, and is taken up [below](#why-runs-sank): most runs sank late in the overload. In the one that was sampled, the driver's collector grew from 0.4 to 2.8 of the cores that it shares with the servers, so
capacity itself falls. And a window still takes a long fall in its rate for a longer way, and then allows up to 350 ms. Holding it at 88 ms was not better: one such second carried 83%.

**A queue as long as the deadline wastes every turn.** Turns go to the oldest, and a call within 100 ms of its deadline is not sent. With 400 writers in a cold driver, the hot header's queue got that long
during the warm-up, and it then made 1.5 commits a second of 25. Waiters now leave twice as early as a holder would give up. The same run then made 8. The queue still did not drain:
leaving earlier [could not help](#grants-that-cross-withdrawals).

## Grants that cross withdrawals

The handoff had not become slow. In a queue as long as the deadline, calls give up as fast as they come, and in order of age. So the oldest ticket is always a few milliseconds from being withdrawn,
wherever the giving up is set. The leader grants it, the grant crosses the withdrawal, and the same happens to the next. A turn is used only if no withdrawal falls in its round trip, and slow machines make that long.

`LongQueueTest` shows it in virtual time: 40 processes 10 ms away, whose object changes hands 43 times a second, want it four times as often.

| | Commits a second |
|---|---|
| Processes withdraw their requests | 11 |
| A request names its patience, the leader passes it over after that, and the process waits 100 ms or more longer | 43 |

Only the leader can drop a ticket without a race. Giving up at a random time would have thinned the withdrawals with no change to the wire, but fails calls that a turn would still have reached; it was not built.

The same test found the refusals. A key's line was cut once a call had waited a second and the process had three calls more than before, so three seconds at twice the key's rate refused calls that had ten. A key's
rate falls that far in any failover. Its line now refuses only once it holds four seconds of work. The audit that first showed this was not repeated on starved cores.

## Why runs sank

We counted stages, windows and each kind of thread's CPU time every second. The machine was very busy again: a load of 40 to 140, and its host withheld up to 6 of the 16 cores.

- **Not the collector, nor the refusals.** With up to 28,000 calls queued, the driver's collector took 0.03 to 0.7 cores, with no trend, and the thread that starts and is refused calls under 0.5.
- **Processes bid the delay up.** One that lost 30% of its rate took the others' queues for a longer way, and opened its window. That cost the others their rate, and they followed. In one run the attempts in flight went from 1,000
  to 2,700 and the calls awaiting turns from 100 to 700, while commits fell from 4,000 a second to 2,700. Now one quick attempt in two seconds shows that the way is short.
- **The window was too tight.** Batches grow with it. We switched the allowed queueing every 3 s within one long overload, on six cores, so that the machine's drift would hit all alike. Each figure is a mean of 14 to 18 seconds, which vary by a fifth.

| Queueing allowed, ms | 30 | 80 | 120 | 200 |
|---|---|---|---|---|
| Commits a second, first run (quick compiler only) | 2,869 | 3,500 | | 3,653 |
| Second run | | 3,542 | 4,421 | 4,335 |
| Turns asked for a second, in that | | 869 | 1,236 | 1,624 |

We took 120. Each spell of 80 inherited the crowd of a spell of 200, so its figures are on the low side, and other work took part of the cores late in the second run.

**The benchmark flattered us.** Its search ended at the first slow step, when the compilers took up to four cores for the code of overload. It now needs two slow steps running. Even that found 8,340 a second in a run that then
carried 13,535, so the best third of the overload counts as capacity too. That is stricter in every run: goodput cannot pass 100%, and noise in either direction lowers it.

These are all the runs with the rules as they now are, and by the stricter measure. On 16 cores the host withheld 3 to 7 of them, a different number every few seconds.

| Scale, cores | Capacity a second | Goodput | Normal after | |
|---|---|---|---|---|
| 0.05, 16 | | | | Stopped by a time limit before its report. Its log has 13,961, 13,170 and 14,763 for the overload |
| 0.05, 16 | 11,931 | **88%** | 2.8 s | It *rose*, from 8,600 to 13,000 |
| 0.02, 6 | 4,509 | 90% | 3.8 s | It rose too |
| 0.02, 6 | 5,177 | 100% | 1.7 s | |
| 0.05, 16 | 16,140 | 92% | 1.9 s | A later build, whose queue for room tolerates two seconds of work |
| 0.05, five servers of 2 cores on machines of their own | | | | Stopped by a time limit before its report |
| The same | 7,786 | **89%** | 3.9 s | |
| The same | 10,441 | 92% | 3.9 s | |

**So two runs still missed 90%**, the first by rising and not by sinking. Whether the compiler or the host caused that, we could not tell.

Not solved: when the capacity itself halves for several seconds, no attempt is quick, and processes still accept up to three times the delay until the overload ends.

## On a quiet machine

We had blamed the host for the misses. **That was wrong.** These are three runs of `64e6ed9`, with `--scale 0.05` on 16 cores of a machine that ran nothing else and lost next to nothing to its host. The overload lasted 12 s.

| Capacity a second | Offered | Goodput | Its worst second | Normal after |
|---|---|---|---|---|
| 23,394 | 47,307 | 93% | 16,694 | 2.9 s |
| 26,044 | 52,301 | **77%** | 9,544 | 1.9 s |
| 28,861 | 58,083 | **66%** | 10,343 | 2.9 s |

In both misses the rate fell to about 10,000 for four or five seconds, early in the overload, and then came back. We have not profiled it. The suspect is the allowance for [slow spells](slow-spells.md), which at these rates
lets over 100,000 calls queue before any is refused; every sweep looks at each of them.

A quick trial did not settle it. Side by side on a busier machine, at about half those rates, the code kept 87 and 87% with the client's allowance and 82 and 94% without, and none of the four had the deep fall.
The profile, when we took it, showed [other causes](steady-overload.md).

## Who is refused?

A limit on a queue's length or wait cannot tell overload from a caller that keeps 4,000 transactions in flight, or from a stall. The difference is that only in
overload does the number *in progress* keep growing after waits have become long. `Backlog` refuses on that. The same rule guards each key's line and each share's
turns (`Crowds`), and calls that wait there take no room in the window, so a hot key costs only its own callers.

`moves --writers 4096` was refused nothing. It made 14,112 commits a second with the window and 10,151 without, and at scale 0.25, 5,336 against 6,484. These are single
runs of 10 s, and other changes lay between the two builds. In all four, some transactions on the hottest keys ran into their deadline.

The lane no longer refuses reruns, and no longer counts the votes that one stall held up as slow.

Not solved: thousands of processes that each stay under a window of 4 are held only by the lane's backstop, and so is the TypeScript client, which has no window.
Raft's heartbeats still share a loop with the group's work; short queues were enough to keep leaders in office in these runs.

## A frozen gateway

A link is called dead after 1.5 s, and views stalled for 2.5 s. A shorter limit would move every process whenever a network or the process itself hiccups.
Instead, after half a second of total silence, a process sends an empty hello to another gateway, and moves only if that is welcomed first (`Scout`). A false
alarm costs one hello, at most every 10 s.

| Fault, servers on six cores | Views stalled | Commits stalled | Normal after | Unfinished |
|---|---|---|---|---|
| `freeze-server` | 0.70 s | 0.44 s | 0.9 s | 0 |
| `reconnect` (current again after 0.53 s) | 0.26 s | 0.03 s | 1.0 s | 0 |

In those runs the 95 processes opened their shares at the start with a p99 of about 160 ms. A `reconnect` at scale 0.06, on a cluster that was overloaded
before the fault, had all consoles current after 1.2 s.

At `--scale 0.25 --rate 0.25` on 16 cores, the 750 consoles were all cut off at once. They were current again after 2.1 s and, in a second run, 1.6 s, and no transaction outside the hot berth
was left unfinished. The hot berth was behind [before the fault](#the-convoy) in both, so these runs say nothing of its latency. All 788 processes opened their shares at the start with a p99 of 42 ms,
as fast as their one driver started them.

## Pileups

With `peak --scale 0.05` (158 processes) over five minutes, the servers' live memory ended at 905 MiB with `pause-consoles` and 986 MiB without. The consoles were current 0.97 s after waking.
The paused run made 1.2% fewer commits: its paused consoles send nothing, and it refused 0.4% of its work, mostly in one spell of the busy machine. A try at `--scale 0.1`, with a load of 200 on its 16 cores, committed
almost nothing even before the fault, and was stopped. Later, with a load of about 100, both runs of `--scale 0.1 --rate 0.4` (316 processes) were made side by side:
1,610 MiB with the fault and 1,713 without, and the consoles current after 1.1 s. Each left about 0.1% of its work unfinished.


Earlier, at scale 0.03, it ended at 858 MiB with `pause-consoles` and 913 MiB without, and the consoles were current 2.2 s after waking.
The paused consoles send nothing, and that run was starved of CPU and refused 1.7% of its work, so it committed 3% less. A first try failed, because the paused
driver was gone when it was to be woken; why is not known.

Creating and deleting 1,000 objects a round under new keys of 900 bytes, with deletes kept for 1 s:

| Rounds | 75 | 150 | 225 | 300 | 375 | 450 | 12 s idle |
|---|---|---|---|---|---|---|---|
| Live heap, MiB | 264 | 264 | 245 | 312 | 313 | 280 | 63 |
| Disk, MiB | 182 | 301 | 288 | 292 | 298 | 291 | 291 |

The first two drafts of `EndlessDeletesTest` failed, and were wrong: one guessed at absolute sizes under load, and the other took the disk's size before the
log had reached the 256 MB that it may keep for a quiet group.

The third draft passed, but a second reader found it weak. Outcomes and short deleted keys are too small to show in 80 MB of slack, and the heap's baseline
was taken after the disk test had filled it. The test now measures a fresh heap, waits for an outcome to expire, and demands a checkpoint without the deleted keys.
It judges the disk that remains rather than its peak, which depends on how late a checkpoint is. Three planted faults were each caught: a store that keeps
its deletes (heap and checkpoint), a gateway that does (heap), and a ledger that drops nothing (outcome).

## Hostile sessions

| What | Bound | What remains |
|---|---|---|
| A packet of very many items | 250,000, or the session ends, and it is not read for a microsecond an item. It was 2 million: see [review](../../runs/0.2.0/review.md#what-one-commit-may-cost) | Many sessions can take turns at it |
| A packet of millions of tiny messages | 65,536, or the session ends | |
| An honest upload of over 10 s | Bytes count as signs of life; the port ends a drip | |
| Sessions of one identity | At first three quarters of a gateway's, so two identities could fill it, and one with many sessions could take a lane's whole budget of commits. Now the last quarter of each is kept for identities that have little | About 500 identities can fill it, and without tokens everybody is an admin |
| An origin for each transaction | 4 a session, then 10,000 and 2 a second for the identity on each lane | Each new session brings 4 more |
