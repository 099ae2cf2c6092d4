# Who must wait for an undecided commit

**Status: current, for clusters with several groups.**

## The problem

A view cannot pass an undecided attempt's proposal, as the commit may land there. At first the whole group's closed time
was held. At `peak` each group always has some 35 attempts undecided, and nearly every view includes every group, so a view
trailed the clock by the *slowest* of about 175 votes. Probes in the gateways showed 19 to 21 ms at the median and 90 at p99, where a
round of replication took 2.2 to 2.7. The hot group hid that from its next writer by stamping its commits 14 to 19 ms in the past,
which made its views that much staler, and its other writers conflict that much more.

## What we did

1. **A closed time for each share.** An attempt can add entries only to the shares that it writes, so only those are held
   (`ClosedTimes`). The argument is that of one group for each share. A console's five shares have about four such attempts.
2. **Headroom.** A busy group proposes a time 1.3 mean waits for votes ahead, and logs the commit when its stamps get there.
3. **Raise.** Once the votes are in, the commit's time is logged at once, so that the share closes up to it.
4. **Less lag.** With those, the hot group needs only as much lag as headroom: 4 to 8 ms.

## Measured

Full `peak` across machines, with 1, 2, a lag of two rounds, and [range placement](../cluster/placement.md). The settings were switched every 20 s
within one run, as separate runs differ too much. Times are in ms.

| 20 s each | The next writer's wait for its view: mean / p90 | Grant to attempt, mean | The header's queue and commit, p50 | All classes confirmed, p50 |
|---|---|---|---|---|
| Headroom and lag: three spells, and a fourth with a stalled server left out | 0.2 to 0.5 / 0.5 to 1.2 | 6.0 to 6.4 | 16 to 20 | 13 |
| No headroom | 0.4 to 0.5 / 1.4 to 2.0 | 5.7 | 16 | 13 |
| No lag | 1.8 to 2.1 / 4.0 | 7.8 | **179** | **10** |
| Both nearly doubled | 0.3 to 0.4 / 0.7 | 9.2 | 131 | 16 |

Lag is what the header needs, and costs everybody else 3 ms. **Headroom shows only in the tail of the wait**, and not end to end. We kept it
because range placement had already removed five sixths of the votes in this run, and other workloads will not be so kind; that is a guess.
The last row fell in a spell when one gateway's links were stalling, so it says little. We did not run closed times by share against closed
times by group with all else equal. The earlier run's 19 to 21 ms and this one's 13 ms to *confirmation* are on different machines.

## What went wrong

- **The same wrong guess twice.** We logged each commit at its own time, so that `last` never jumps. But between its own proposal and that time
  an attempt still holds its shares. With one slow partner the next writer's wait rose to 0.9 ms on average and 3 at p90, and more lag did not lower it.
  [hot-handoff](hot-handoff.md) had recorded just this. `Raise` is the remedy.
- **`Raise` nearly broke ages.** A leader answered "how late is it?" once its closed time had passed the proposals of the attempts then
  undecided, which used to mean that they were decided. With `Raise` it no longer does, and the answer could lie below a confirmed commit. We saw it
  by reading, before it ran. The answer now waits for the attempts themselves.
- **A proposal must not pull the clock.** Servers used to advance their clocks to any commit's time. With proposals ahead of the clock, it would have run away.
  One way was left: a group that votes last commits at the others' proposal, and replicas and hubs pulled their clocks up to its `last`. One seed in 24,000 noticed. With 30 writers that append to a queue in another group,
  cluster time ran 35% fast, so commits in doubt were parked early. Our first cure let a clock lag the logged time by the headroom. But a gateway trusts a process's times only up to its own clock, so a turn's holder then waited
  for the beat, and seed 2 failed. A clock now stands at the logged time until it has caught up, and makes new times from its own pace.

Not built: a lag for the hot share alone, which would give the other processes their 3 ms back. It needs a `last` for each share.
