# What is done about a server that is up, but slow?

**Status: current, for clusters with several groups.** For one group, see [best-leader](best-leader.md).

## The problem

In the first runs of full `peak` with gateway affinity, one store lost two of its six cores to its host. It still answered every heartbeat, so nothing happened. But a view is as old as its slowest
group, and most views include several. The p99 of the ordinary classes was 123 to 158 ms, and the header failed. With that store left out by hand it was 74 to 96 ms.

As a follower the same server delays nobody, because a majority does without it.

## Options

| Option | Why not, or why |
|---|---|
| Judge a server by its processor's stolen time | It misses a slow network or disk, and not every host reports it |
| Let a leader resign when its rounds pass a fixed time | No time suits both a rack and three zones |
| **Compare leaders with each other** | It measures just what harms the views, and needs no setting |

## The rule

`SlowLeaders` has it. Each leader already announces itself ten times a second, and now adds how long its rounds took and how much it logged. A server is slow if, for four seconds on balance, its rounds
take twice those of the median other leader that logs about as much, and 2 ms more. The planner then gives its groups to others for ten minutes (later: for twice its uptime, if that is less; see [recovery](recovery.md)). Only one server counts as slow at a time, so a
slow cluster does not pass its leads round in a circle.

## Measured

On the same machines, with the slow store back among them, the lead had moved before the warm-up ended. The ordinary classes' p99 was 74 to 96 ms, as without that store, and no call failed.
That is one run of 25 s. In three later runs on busier hosts the rule moved a lead each time.

## What it does not do

- With two slow servers it helps with only one.
- It is kept in memory, so a restart of the cluster forgets it, and the slow server leads again for some seconds.
- Moving a hot key's lead costs its writers their shortcuts for a moment, and they then have a queue to work off.
