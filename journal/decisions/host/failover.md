# Failures that nobody notices

**Status: current.**

## The problem

With one log, any failure concerns the whole port. The goals are a stall of 0.6 s after a silent death, 0.15 s for a planned restart, no failed call, and normal times after 2 s.
**The simulation meets them. Full `peak` on real machines has not been shown to.**

## In the simulation

`BusyPort` has four ordinary and four hot writers, a round trip of 1 ms, and followers that feed the gateways. These are the longest calls in ms, over 12 seeds each with one group and with three. No call failed. `FailoverTest` keeps the limits.

| Event | Before | After | What changed |
|---|---|---|---|
| The leader dies silently: ordinary calls | 410 to 464 | 411 to 466 | Nothing |
| The same: calls on the hot key | 538 to 764 | 424 to 483 | A new era in the main session ends the shortcut. It used to wait for its own timeout |
| A follower that feeds gateways dies, with one group | 34 to 127 | 28 to 41 | A hub's trial of its follower that has passed no longer keeps the next from starting |
| A gateway dies silently: ordinary calls | 504 to 532 | 380 to 457 | A Java process asks another after 375 ms, not 500. TypeScript waits 450 ms, not 500 to 750 |
| Each server restarts on purpose, with one group | 59 to 138 | 57 to 89 | The same trial |

A voter that is polled by one with a shorter log now stands at once, where it waited 100 ms for its turn. None of those seeds needed that, so it has a story of its own.

- **A wrong guess.** We first blamed the follower's outliers on the hub's timer for silence, which is slow to rearm. Mending that changed nothing.
- **The election timeout stays at 450 ms.** A busy leader's signs of life can be 250 ms apart, and its host may withhold 100 ms more. Nor did we shorten the 100 ms between voters, as their ticks are 50 ms long and votes would split.

## On one machine

Each is a single short run of `peak`, and those that ended found no violation. The first two shared four cores of a busy machine.

| Fault | Commits/s | Longest stall | Failed calls | Normal after |
|---|---|---|---|---|
| `freeze-server`, before the changes | 1,300 | 486 ms | 0 | 1 s |
| `restart-servers` | 660 | 154 ms | 0 | at once |
| `freeze-server`, three groups | 15,000 | 543 ms | 0 | 2 s |
| `freeze-gateway`, 127 processes | 15,000 | 578 ms | 0 | 1 s |
| `freeze-gateway`, a quarter of the port | 16,500 | **740 ms** | 0 | 2 s |
| `empty-follower`, a quarter of the port | 16,500 | 78 ms | 0 | at once |
| `restart-all`, a quarter of the port, before checkpoints loaded faster | | **13.3 s**, 3 of them with the stores off | 168,615 | not within the run |

Seven more runs met our time limit before they had a verdict. They include every run of `freeze-server` with one group at 15,000 a second. Paused consoles were not measured again.

## On real machines

- **A frozen leader led to a collapse,** though the election took 0.46 s. It went to a bad host, which [is now avoided](best-leader.md#on-real-machines). But a good leader then also failed to work off the backlog.
- **After `restart-all`,** the stores listened after 4 s, elected after 7.7 and committed after 15. The goal is 8. The 3.4 s from the last store's listening to group 0's election are unexplained. On one machine the first store waits about 1.5 s.

## Five replicas

| | Three | Five |
|---|---|---|
| Simulation: longest call when calm, and after the leader's death | 9 and 448 to 481 ms | 9 and 438 to 480 ms |
| 1,300 commits a second on four shared cores: the servers' cores | 1.79 | 2.56 |
| Their live memory | 280 MiB | 393 MiB |
| An ordinary commit, confirmed at p50 and p99 | 3.2 and 37 ms | 9.9 and 49 ms |

That is one run each, and the times mostly show the shortage of cores. One more run had five replicas, 15,000 commits a second and small heaps. It failed 7,917 calls after its leader was frozen, and met the time limit.

Its log was not kept, and we could not repeat it. Three replicas fail calls too if the new leader is short of cores: [its backlog then stays](new-leaders.md#a-backlog-kept-itself-alive), and calls are refused as overload. We take that for the cause.
These are three runs each, in turn, on 32 quiet cores with five stores, heaps of 1 GB and `--scale 0.04 --rate 6 --writers 30 --gateways 2 --fault freeze-server`, or 15,000 commits a second. None failed a call or had a violation.

| | Three | Five |
|---|---|---|
| Longest stall, ms | 480; 530; 482 | 467; 466; 459 |
| Normal after, s | 2; 2; 2 | 1; 1; 2 |
| Median commit in the second before the strike, ms | 5.4; 5.6; 5.8 | 5.7; 5.8; 6.0 |
| The servers' cores | 4.3; 4.2; 4.3 | 5.3; 5.5; 5.2 |

**Three stay the default.** Five outlive two crashes at once, and give more hosts to choose a leader from. But each further replica applies the whole port, which takes about a core, and the servers are already over their goal of ten.
A [planned restart](../replication/planned-restarts.md) no longer needs five, and with a spare, a lost store is replaced after three minutes.
