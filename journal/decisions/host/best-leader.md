# The lead goes to the best store

**Status: partly replaced.** The means of round trips gave way to [stalling-leaders](stalling-leaders.md).

## The problem

The prototype's one bad run on real machines had its leader on a store with a round trip of 5.1 ms, against 2.7 on its neighbour. A quarter of an hour later that store had 2.7 too.
[The rule for slow leaders](slow-leaders.md) compares leaders with each other, so with one group it sees nothing.

## What to measure

| Option | Verdict |
|---|---|
| Stolen processor time | It misses the network, and not every host reports it. |
| The leader's rounds, or its commits' times | There is no follower's figure to compare with, and both grow with the load. |
| The lateness of the replicas' loops, which heartbeats already carry | A busy leader always looks worse than its followers. |
| Times echoed in the heartbeats, less the time that they were held | It needs no more packets. But a hold of 200 ms is measured on the other clock, whose rate may differ. |
| **Pings between the control loops** | Chosen. Every store is measured alike, and no ping waits behind a group's work. It costs a store ten packets a second for each other server. |

A handoff is one round trip to a writer and one to a follower, so the figure is the sum of those to the median gateway and the quickest store. Gateways stand in for writers, who talk to no follower.
Each round trip is a mean, since withheld cores show in the tail and a queue feels the mean.

## When to move

It takes 1.5 times the best follower's figure and 1 ms more, for 30 s on balance. Those numbers are a guess between noise and the factor of 1.9 that we saw. The factor was 1.4 at first, and three servers on the same saturated cores then moved the lead for 17.3 ms against 11.2. 

A leader's packets and interrupts can still slow its pings, and no passive measure tells that from a bad host. So a handover is also a trial. After 30 s, the smaller of the old leader's gain and the new one's loss is taken for the burden of leading.
It is added to the followers' figures for ten minutes. Load alone therefore costs at most one needless handover in that time.

A store that returned used to get its lead back 5 s later, with cold code and for no gain. After a restart of all stores at full load, that cost 4 s at two thirds of the rate. The winner of an election now keeps the lead, if it leads nothing else.

## On real machines

The first version waited 8 s, left elections alone and moved no replica. In one run of full `peak` on 46 machines, whose leader was frozen, it moved the lead four times.

| When | From, in ms | To | Verdict |
|---|---|---|---|
| While the data was loaded | 10.5 | 6.5 | Right. That host withheld 2.2 of 6 cores |
| 12 s into the load | 22.4 | 5.9 | Probably wrong. That store had 6 as a follower before and after, and may have been compiling its code |
| 10 s after the election | 37.1 | 5.9 | Right, but late. The election had gone to the first row's bad store, which made 10,000 to 16,000 commits a second |
| After the collapse that followed | 23.2 | 4.9 | Probably wrong, as in the second row |

So our guess that the control loop hardly feels the load was wrong: a leader in trouble has four times its usual figure. A follower's figure is the reliable one. Hence three changes, none of which has run on real machines yet.

- A leader gets 30 s, counted afresh after each change. One that is not new has [since got 10 s](new-leaders.md#when-the-lead-should-move).
- A follower that is a fifth and 0.5 ms worse than another stands last. All replicas go by the same reported figures, so they seldom disagree. If it wins all the same, by a longer log, it is judged by the figure that it had as a follower, and hands over. In the simulation that is 1.5 s after the death.
- A follower that stays far worse than an idle spare gives its replica to that spare.

## In the simulation

`BestLeaderTest` has round trips of 2.7 ms. No call fails in any of these.

| Story | Handovers |
|---|---|
| The leader's round trip doubles, and later its successor's does | One each, within 38 and 42 s. No call takes 100 ms |
| The leader's loops wake up to 3 ms late | One |
| Whoever leads has three times the round trip, for 100 s | One |
| Each second, a store pauses for 100 ms and each round trip is drawn between 2.7 and 5.4 ms | None in 60 s |

## What it does not do

- It learns no burden of following. A busy follower may lose its replica to an idle spare for nothing, once in ten minutes.
- It does not measure disks. A leader with a slow one commits on its two followers.
- A new leader of the directory has forgotten the burden.
