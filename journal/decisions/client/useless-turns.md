# Why did four processes make fewer moves than one?

**Status: current.**

## The problem

`bench moves --groups 1 --clients 4` made 28,000 commits a second on idle servers. Its stages showed where: a request for a turn waited 180 ms at the leader, for a turn of 7 ms.

A move that runs again picks another container and another slot. But a loser first asked for a turn on the three keys of the run that had lost. The busiest share has 11.4% of the moves, 500 containers and 250 empty slots,
so in a closed loop most of the 4,096 calls gathered there. Each request waited behind the older ones on any of its keys, and only some twenty came free in a round. Meanwhile their claims denied new attempts, which queued too.
One process never showed this, since it lines its own calls up and asks for no turn against itself.

## What was built

A process notes whether its reruns use the keys on which they lost (`Reruns`). While they do not, a loser with a cheap body runs again at once. If that run needs the same key after all, it is not sent, and the call asks for its turn.
So a wrong guess costs one run of the body and no message. After eight losses a call asks anyway, at the rank of its first. While four of its process's calls await turns in that share it tries 64 times, as the requests may be why it loses.

| Three alternated runs on 32 cores | Commits a second | Runs a commit | Visible p99, ms | Jain's index |
|---|---|---|---|---|
| Before | 30,232; 28,739; 28,047 | 1.60 to 1.62 | 1,827 to 1,901 | 1.000 |
| After | 44,598; 45,078; 45,656 | 1.72 to 1.73 | 1,036 to 1,139 | 0.93 to 0.97 |

The leader of that day was then the limit. In the simulation, where processors cost nothing, 400 calls on 300 keys went from 605 commits in 200 ms to 1,917.

**What it costs.** Chance now decides among such calls, where age did, so processes are served less evenly. A wide call that also picks its keys anew, 30 of those 300, waited 462 ms at most where it had waited 83, since its rivals are three times as quick.
On four overloaded cores, where an attempt took 0.4 s, the rate rose from 2,305 to 6,291, but 1,227 calls in the busiest share were refused or timed out, against 115.

## Options that were not built

- **Always run again once before asking.** Every loser on a hot object would run its body a third time.
- **Let each call learn for itself.** Its first loss would still cost a turn, and a fifth of all calls lose once.
- **Send a loser to its share's line.** Only commits let that line move, so a process that lost more than half its attempts would soon have none in flight.

## The workload's own ceiling

Call the time from a snapshot until its commit is in the other processes' views a *window*. An empty slot can be filled once in a window, so the busiest share takes 250 moves in one at most, and the workload 2,200.
Processes that pick at random reach about 1,800, which the runs above did, with a window of 40 ms. So 220,000 a second need a window of 8 ms, and at that depth a quarter of all attempts lose.
The prototype's threads divide the shares among them, and have no such limit.
