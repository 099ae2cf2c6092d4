# A stall buys no lease

**Status: current.** It goes on from [late-holders](late-holders.md).

## The problem

On 46 machines the header lost a third of its commits whenever one driver stalled for some 0.5 s. It is 80 to 90% used there, so each such second left a backlog for five more.

Stamps on each step showed single holders that kept the queue waiting for 250 to 400 ms, and were not raced. A call asked for twice its longest run, the wait for a thread included. So a first run that had waited 150 ms bought a lease of 320. Rests then did as designed, and gave such slow writers a third of the time.

## Where a handoff went

These are 4,339 turns by the shortcut that were used at the first grant, in one run of `fba6a9ca8`. Each line needs only one machine's clock. A hop took about 1.35 ms, and an fsync 0.6.

| In ms | The floor | Median | Mean | p99 |
|---|---|---|---|---|
| From the leader to the holder and back, with the wake-ups | 2.7 | 3.05 | 3.99 | 15.1 |
| From the early grant until a follower has brought its view | 1.95 | 2.19 | 2.54 | 9.5 |
| Running the body, and sending | | 0.21 | 0.79 | 8.0 |
| From the lane until decided | | 0.21 | 0.37 | 2.8 |
| All handoffs | 4.65 | 6.6 | 8.8 | 38 |

The prototype took 6.5 ms on those hosts. So no step is much above its floor at the median, and what is left is tails. One handoff in 18 followed a holder that had failed, and took 20 ms. One in 65 went by a gateway, and took 16.

## Options

[Spells.java](a-stall-buys-no-lease/Spells.java) simulates the header among 20 drivers, of which one has a slow spell of 0.3 to 1 s every 3 s. That driver's own calls are 1.1% of all. Each figure is of one seed, with [true pauses](../client/a-second-try.md#a-wrong-measurement).

| Calls over 100 ms; runs a commit | Hops of 1.35 ms | Of 2 ms |
|---|---|---|
| No spells | 0.1%; 2.05 | |
| As before | 10.5%; 2.08 | 15.4%; 2.09 |
| **A lease counts the body, and the median of the last eight waits for a thread** | 1.2%; 2.08 | 2.6%; 2.08 |
| And a holder is raced at the 75th percentile of turns | 1.2%; 2.16 | 2.4%; 2.19 |
| And its lease doubles only once in its first second | 1.2%; 2.16 | 3.2%; 2.08, with the usual races |
| And it has half the time to answer its notice | 1.2%; 2.17 | 2.7%; 2.22 |
| Two tickets are granted at once while three wait, in shorter runs | | 3.7 and 10.1%, against 2.8 and 7.7; 2.27 |

Only the first change is kept. Granting two at once was meant to take the quicker of two ways. But its loser must be denied and ask again, and in a short queue that costs more than the race has gained.

A process that stays slow asks for more after five runs, and after each turn that it loses. Writers that are [all short of processors](../../bugs/like-writers-count-as-slow.md) were served alike in 10 seeds of 10. The TypeScript client has no threads to wait for.

## On 46 machines afterwards

In 101 s, one handoff took over 100 ms, where nine had in 56 s. Its call had lost two turns in a spell, and had multiplied the stall that it had measured by four, which bought a whole second. A lease is now twice the last one that was lost, or what has been measured, whichever is more.

The mean did not fall in that run, as the leader's host withheld 12% of its time: 9.1 ms, with a loaded floor of 7.8. On calmer hosts it was 7.3, with a median of 5.0. There the two kinds of earlier race were switched every 2 s, and gained nothing either.

| | Mean; p99 of 2,650 handoffs each |
|---|---|
| As it is | 7.33; 38 |
| A holder is raced at the 75th percentile | 7.28; 38 |
| Two tickets are granted at once | 7.23; 38 |

[stamp.py](a-stall-buys-no-lease/stamp.txt) adds the stamps and those switches, and [read.py](a-stall-buys-no-lease/read.txt) prints the steps.
