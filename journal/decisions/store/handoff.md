# How does a hot object change hands without waiting for other groups?

**Status: current, for clusters with several groups.** For one group, see [one-group-handoff](one-group-handoff.md).

## The problem

In version 0.2.0 the hot header failed 20 to 40% of its calls in five runs of six. It is wanted 100 times a second, so a handoff must take well under 10 ms. Ours took 10 to 17, where a bare probe of the same four hops and an
fsync took 5 to 6. Two causes lay in the handoff itself.

- The next holder needs a view, and a view is the lowest closed time of all its shares. Delaying one *other* leader by 10 ms halved the header's rate.
- To give holders that view, the hot leader's server ran a hub of all 400 shares. It was the busiest machine, and had the fullest link.

## Options

| Option | Outcome |
|---|---|
| Grant the next turn before the last commit is durable | Not built. It would take the log's round out of the handoff, but no body may see a value before it is durable. |
| Run the body on the hot share alone, ahead of the view | Not built. What a body has read counts as the view, and a process that is then cut off would have no whole snapshot that is as new. |
| Let followers tell the holder | Not built. It saves one hop of four, and needs the acknowledgements that the [Raft library](../replication/raft-library.md) now owns. |
| A hub of all shares on the leader's server, as before | Lost at full size, and won at a quarter. See below. |
| **A shortcut for one group, excerpts for the rest, and a lag** | Chosen. |
| Grant to the oldest waiter that can run now | Not built. The lag lets most waiters run at once. It could still cut the tail, which is a fifth of the mean handoff, for one more message in each turn. |
| Give the hot share a group of its own | It helps the other classes and not the header. The [balancer](../host/balancing.md) does it when the other leaders have room. |

## The design

A shortcut carries only the process's shares in the hot group, so the leader's server holds nothing that it did not have. The holder's other shares come from its own gateway as an **excerpt**, which it fetches when it hears
that its turn is next. That is one handoff early, so the excerpt is off the critical path, but for the same reason it is a little old.

So the leader stamps its batches a little in the past, by the **lag**. A holder whose excerpt fell short says how long it waited. Each wait lengthens the lag and each turn shortens it. A slow group thus delays the hot group's watchers
once, where it used to delay every handoff. The lag is only a suggestion to `Stamps`, which keeps stamps from falling, so no rule of safety changed. [The model of closed times](../../../verify/model/README.md) lets leaders choose any times.

The lag applies to the whole group, and not to the hot share alone. A time for each share would have to stay above every commit that *read* what it writes, and so would have put a second clock into the safety rules.
We chose to move shares out of the group instead. Until that has happened, everybody with a share in that group has a view that is older by the lag.

This replaced races, rouse, the porter, prefetch and the fixed 13 ms of `Stamps` ([what deleting them cost](deleting-on-the-servers.md)).

## Measured

All runs had TLS and were short, with 25 to 125 s measured. Full `peak` had 6 stores and 20 gateways. The machines were virtual, and their hosts withheld from nothing to half of a store's processor, so two rows can be compared
only together with their floors. [The page of figures](../../../docs/performance.md) has the long runs of the final code, which took 15 to 19 ms beside floors of 9 to 10. Times are in ms.

| Step | Handoff | Floor | The header: commits a second, and visible p99 | `status`, visible p99 |
|---|---|---|---|---|
| 0.2.0, for five minutes | 119 | 6.2 | 8, never | never |
| Excerpts and the lag | 12.1; 15.2 | 5.2; 5.7 | 83 and 66, never | 309; 313 |
| And [gateways that hold only their processes' shares](../gateway/gateway-affinity.md) | 10.0 | 5.3 | 100, never | 123 |
| And [a slow server's lead taken from it](../host/slow-leaders.md) | 8.0; 8.7 | 5.0; 5.0 | 101 and 100; 279 and 995 | 74; 105 |
| The first of those two builds again, on busier hosts | 31 | 15.7 | 32, never | 145 |
| Later code on such hosts, 6 groups | 40 | 5.8 | 25, never | 449 |
| With the changes under *When the machines are slow*, and 12 groups | 16.6; 12.8 | 7.4; 6.5 | 60 and 78, never | 210; 116 |

With `slow-server` at a quarter of the scale, the header went from 52 commits a second to 98. At full size on busy hosts, where it was behind anyway, the fault still took it from about 60 to 38. The lag was probably at its limit by then.

### What lost

[variants.patch](handoff/variants.patch) applies to commit `f4846b51`. It switches between variants every 4 s within one run, which is the only way that we found to see a tenth through the hosts' noise.

| Variant | Result |
|---|---|
| A hub of all shares on the leader's server | At full size a handoff took 45 ms, against 15 with excerpts just before. |
| A shorter lag, which tolerates waits of 0.8 ms and not 0.15 | The lag fell from 10 ms to 3 and the ordinary classes gained, but a handoff took 1 ms more. |
| A lag worked out from the votes' delay, with no reports | Worse than the reports. |
| No headroom | No worse at a quarter of the scale. We did not try it at full size, and kept it. |
| Every holder's attempt overtakes, and not only those on hot keys | No gain. |
| Two ordinary batches in flight | The stores' packets rose, and the floor with them, from 5.0 to 7.8 ms. |
| Bringing the porter back, to keep the grant on one thread | 7.3 ms beside a floor of 4.6, against 8.6 beside 5.5. That is no gain. |

**At a quarter of the scale, with two large gateways, 0.2.0 is better.** Its handoff took 5.6 ms beside a floor of 4.3, and ours 7.3 and 8.2 beside 4.0 and 4.6. A hub of 100 shares does not burden the leader's server,
while our excerpts must come through gateways that each serve 400 processes. We chose the design that holds at full size.

## When the machines are slow

On busy hosts the header did not merely fall behind by as much as the floor had risen. Its handoff went to 40 ms and more beside floors of 6 or 7, and the hot entries collapsed with it. We first took that for a fault in later code,
but the build that had done best was no better on the same machines. A profile of the leaders showed three things.

- **A leader's thread was the limit.** It was 60 to 70% busy, mostly waiting for memory, and batching turns that into rounds of 11 ms. Twelve groups, which is the default, and a thread for each replica took it to about 40%. [Cheaper commits](store-cost.md) added little.
- **A slow key stopped being hot.** Heat was counted in grants, at 20 a second, and a process heard of it only with its own grant. So a key whose turns had become slow lost its shortcuts, and after a change of leader it took a whole round
  of the queue to get them back. Two fifths of the header's turns went through gateways. Heat is now counted in requests, and the hint is the answer to the request.
- **A long queue made each look at it dearer.** After every batch and every burst of messages the leader compared all attempts in flight with all turns at the front. It now does so only where their keys can meet, and only for a turn
  that has nothing else to wait for.

An attempt on a hot key gets a small batch of its own, where it used to take a second full one with it. That made a handoff about a tenth shorter. Its first form made seven hot keys in one group half as slow again, since each
waited for the others' small batch although an ordinary one would have gone sooner. A story in the simulation caught that. It also left behind the decisions that had come due, and each of those held the hot
share below the new commit until the next ordinary batch. The trace showed it as 2.4 ms of waiting for the grant's frame, which is now 0.3.

The machines decide more than any of this. In one run, with the same load on each, one store's leaders took 18% of a thread and the others' 33 to 45%.

### Fewer packets, and other limits on the lag

On these machines a packet is dear, and each round sends two to every gateway. So we tried to have gateways gather first attempts, and leaders without a hot key pause between batches.
[fewer-packets.patch](handoff/fewer-packets.patch) applies to commit `7a68b499`, and switches every 4 s. The figures are of one run, with 16 s for each row. The header was behind throughout, so its rate is the inverse of a handoff.
The hosts eased during the run, which favours each row over the one above by nearly one commit a second.

| | The header's commits a second | `hotEntry`, visible p99, ms | Ordinary commits: confirmed p50, visible p99, ms |
|---|---|---|---|
| As it is | 70 | 268 | 49, 109 |
| Gathering for 2 ms | 74 | 272 | 47, 105 |
| That, and a batch every 8 ms at most | 82 | 234 | 49, 106 |
| Those two, with a lag of up to 60 ms and not 30 | 87 | 209 | 48, 106 |
| Those two, with a lag of up to 15 ms | 77 | 182 | 34, 83 |
| Gathering for 4 ms, and a batch every 8 ms | 86 | 219 | 47, 100 |

The p99s are medians of single seconds. Two other runs gave the header 12% for gathering and 16% for both.

We kept neither. Each gains about a tenth or less, they do not bring the header within its target, and both are waits that a network with cheap packets would pay for in vain. They are the first things to try on a
network like this one. The short lag is a real trade: it gives the ordinary classes 14 ms and takes a tenth from the header. We kept the long one, since the worst class is the measure.
