# Closing time without logging it

**Status: current.** Only the rousing of other groups was deleted ([deleting-on-the-servers](deleting-on-the-servers.md)).

## The problem

A view moves only when every group in it has closed the time, and a group closed time only by logging a batch. That cost in two ways.

- **A quiet group paid a round of replication for nothing.** In a trace of `moves --writers 1`, each commit caused 6.9 batches, 8.8 fsyncs and 50 writes to sockets. Five of the batches were empty, and they
  shared the disk and the cores with the one that mattered ([lone-commit](lone-commit.md)).
- **A busy group's closed time was a round old.** A feed said how late it was when its batch was *proposed*.

The obvious cure is trap 6 of the [simulation](../verify/simulation.md#traps): a leader that publishes its clock as the closed time. Its successor never hears of that, and may commit below it.

## Options

| | |
|---|---|
| A lease, in which no other leader can arise | Rests on clocks, and no promise may. Not built |
| Quiet groups close time well ahead, and commit only beyond it | Their commits then lie in the future, and every other group must follow. Not built |
| Log a ceiling, up to which the leader may close | Sound, but a new field in batches and checkpoints |
| **The same, with the ceiling always `last` plus a constant** | No format on disk changes. Chosen |

A leader *pledges* the stamp of its next batch, but no more than `last` plus 25 ms. Every later leader has applied at least that `last`, and stamps its first batch 25 ms beyond its own. A deposed leader's
pledges are as true as any. The pledge goes out with each feed, and to a hub that sends `Want`, which now names its gateway so that the other hubs are spared the packet.

**The first version had a reach of 100 ms, and let a new leader's time leap there.** Hubs have each group log a batch that often anyway, so hardly any `Want` needed one. The simulation failed 7 of 300 seeds: cluster time
was ahead of every clock. That breaks no promise, but the check is what catches a client that moves time, so we kept it. A new leader now waits for its clock instead, and the reach is short so that the wait
is. After a failover the time has long passed. After a planned handover it is at most 25 ms. A lone writer's batches per commit stayed about the same, 1.97 and then 1.91, where 1.5 are its own.

## Measured

On 16 cores of a machine that other work kept busy, one run each, old and new in turn. Times are medians in ms.

| | Before | After |
|---|---|---|
| A lone commit: batches, fsyncs, socket writes | 6.9, 8.8, 50 | 1.9, 5.0, 25 |
| From its verdict until it is in the view | 0.35 | 0.01 to 0.04 |
| `peak --scale 0.1`, `status` confirmed | 4.96; 8.51 | 3.81; 7.10 |
| The same runs, the header confirmed | 6.08; 8.90 | 4.70; 8.32 |
| The same runs, the worst class's visible p99 | 40; 55 | 41; 86 |
| `moves`, commits a second | 63,282; 72,174 | 70,878; 70,678 |

The run with the p99 of 86 had the busiest host, and every class's tail was long in it. We could not repeat the pair on a quiet one.

**In the simulation**, where only the network and the disk take time: six groups, a mean round trip of 1.5 ms, and 12 writers on one object whose views span all groups. Each cell is the handoff, and then the time to
confirmation of 18 other writers, in ms, over two seeds of 2 s.

| The other writers | Before | With pledges | And half the lag | And no lag |
|---|---|---|---|---|
| None | 5.46 | 3.83 | 3.83 | 3.83 |
| Commit on one group each | 6.09, 7.52 | 4.33, 6.07 | 4.33, 6.07 | 4.33, 6.07 |
| Some commit on two, but not the hot one | 6.11, 7.54 | 4.84, 6.40 | 4.84, 6.40 | 4.84, 6.40 |
| Some commit on two, the hot one too, as in `peak` | 3.51, 9.83 | 3.51, 8.32 | 3.69, 6.87 | 4.79, 6.37 |

So pledges take 1.3 to 1.8 ms from a handoff wherever the hot group does not [lag](closed-times.md), and over 1 ms from everybody's confirmation. **They take nothing from `peak`'s handoff**, whose wait for the view lag had removed
already: 3.5 ms is its four hops and its fsync. We had hoped to drop lag, and it still earns 1.3 ms. Half of it would give the other processes 1.5 ms for 0.2 of the handoff. We left it whole, as the header is what misses its target.

## Can the simulation see it?

Mostly. A pledge past a batch in flight (trap 36) falls at seed 1, and one without a limit (trap 6) at seed 1,533. A successor that ignores pledges (trap 35) survived 1,000 seeds: it must take over and commit within 25 ms,
without having heard of its predecessor's clock. `PledgesTest` has that story.

**A test that passed by luck.** `votesAreNotChasedWhileAllOfThemAreSlow` failed after this change, which does not touch votes. Over 24 seeds the old code failed it in 10 and the new in 13: the usual delay of a vote takes dozens of votes to learn.
A leader now also allows a vote two of its own latest rounds, and chased none in any of the 24.
