# Leaders run the time rounds

**Status: current.** It changes who asks and who answers in [order-without-clocks](order-without-clocks.md). [The design](../../../docs/several-groups.md#why-times-follow-real-time) has the rules.

## The problem

Every lane asked every store for the time, twice for each commit. A second group also switched off pacing and the followers' feeds. So an empty second group tripled a busy leader's cost, ten simulated ports sent 6.7 times one port's parcels each, and four real ports collapsed at 137,000 of 234,000 commits a second.

## The options

A prototype without epochs measured these at four ports.

| | Real µs a commit | Simulated parcels a port | Simulated p50 in ms |
|---|---|---|---|
| As it was | 857, 912 | 132,000 | 10.3 |
| Pacing and followers' feeds alone | 861 | 123,600 | 14.4 |
| Leaders' rounds alone | 767 | | |
| Pacing and feeds, and lanes ask five keepers | 678 | 71,000 | 14.3 |
| **Pacing and feeds, and leaders ask five keepers** | **573** | 39,300 | 9.3 |
| A bound: no rounds, which is unsafe | 451 | 35,000 | 7.2 |

A single sequencer saved 3,800 parcels a port and no latency, and its stalls reached all ports.

## What was built, and where it departs from the prototype

**A vote carries a mark that it is told.** A lane confirms at once only if all votes have that. For anything else it orders a round from a leader. So a way out of the leader that somebody forgets to hold back is slow, and not wrong. Resolves, fetches, lookups and retired groups needed no change in the leader at all.

**A turn's round stays with its lane,** which orders it while the turn queues, and names it in the attempt. The prototype remembered it at the leader, by the transaction's id. But a later call can have the same id, and the message that ends a turn can be lost.

**Stamps are not raised to what has been told.** The prototype's fifth rule did that, so that a keeper which had lost its disk would find any told time in the next batch. It ends a hot group's lag whenever a proposal is told: with commits across groups beside it, `HotHandoffTest` made 279 handoffs where it had 386.
The rule is now that a round tells only for batches that were proposed before it began. That gives the keeper the same, and the test passes. The model's story of the aborted proposal fails in 185 of 200 plays without it.

**Only a vote that goes by a follower is told while its batch replicates.** Telling every batch at its cut saves a quiet group one round trip. But the told times are then fresher by a replication, and so is the floor of every turn in another group, which leaves less room for a lag.
Beside a leader that was 10 ms late, the handoffs in two seconds fell to 737, where the test demands 780. Without a gap between rounds there were 760. So a quiet group's commit takes two rounds and a replication in a row, as before.

**A follower is asked to hurry for a view that spans groups.** It used to hurry only for the votes that it passed on. Without that, hot writers who watch three paced groups waited 28 to 30 ms in `FailoverTest`, which allows 25.

**A leader without keepers turns attempts back** after two seconds. Held attempts would have ended as unknown, and now end as refused.

**The set of stores stays, and names its keepers.** Its members still keep the history's sources from being removed, so that code is untouched. The keepers change by the same two versions.

**A wrong guess:** leaders could have asked keepers of 0.5.0 under a lane's mailbox, with no new message. But the mesh routes all lanes by the hub's loop. So lanes keep their rounds until the cluster has switched, and `KeeperRounds` serves both.

**One assumption was new, and is [gone again](#whole-groups-as-keepers).** The proof for a starting keeper allowed one bad disk for each group. With five keepers that is most of them. So with fewer keepers than stores, only a minority of them was allowed to be on bad disks. These were the choices, for a power cut of nine stores in three groups, after which one store stays down, and its group with it.

| Bad keepers that are allowed for | The store is no keeper | It is a keeper | What can break row 10 |
|---|---|---|---|
| One for each group, as in 0.5.0 | All stops | All stops | Nothing new |
| A minority | The other groups serve | All stops | Three bad disks |
| A minority, less those that are away | They serve | They serve | Two old disks and a keeper that is away |

The last was built first, and was wrong: a server that is only away must never count against safety. The second gave [a wrong answer](../../bugs/three-old-disks-misorder-commits.md) and [a stop](../../bugs/a-keeper-restarts-beside-a-lost-group.md) that 0.5.0 did not.

## Whole groups as keepers

A starting keeper counts once those that are away, plus those that may have forgotten, are at most half. Each group may have one old disk. So the mistake was to spread the keepers over the groups: that makes every one of them a suspect. Of the three stores of one group, only one is.

| Keepers | Suspects at a cold start | It can then spare | Packets for a round |
|---|---|---|---|
| Five, spread | 3 to 5 | Nothing, and no group may be down | 5 |
| Twelve, spread over six groups | 6 | No keeper | 12 |
| Three whole groups | 3 | One keeper, where 0.5.0 spared two of twelve stores | 9 |
| **Four whole groups** | 4 | Any two, or one whole group | 12 |
| All stores, as in 0.5.0 | A third | A sixth | 30 at ten ports |

Up to twelve stores, which is four ports, all are keepers and the rules are those of 0.5.0. Beyond that it takes three particular stores of two groups or more to stop a cold start, and six to stop a running cluster. 0.5.0 spared more of eighteen stores or more, and `hawser keepers` can have that back.

- Groups that share stores are taken together, as a store that is left out could make all the others suspects. If that leaves fewer than four sets, all stores are keepers. That costs packets, and no promise.
- A group of which no keeper is heard no longer adds a suspect among the others. That is what spares a whole group.
- Fewer than twelve can still be asked for. They are spread as before, are safe, and stop more often. The random seeds use three and four, to have keepers change in small clusters.

**Asking all stores at a start does not work by itself.** A store that is no keeper was never told the time. Each keeper would have to promise nothing beyond what a majority of all stores have saved. That was reasoned and not built: commits would need both majorities, a leap of a clock would wait for disks everywhere, and what a store has vouched for would have to survive its own restart and changes of the members.

[starting-keepers.pml](../../../verify/model/starting-keepers.pml) checks the first four rows.

## Measurements

These are of 5bec33dc8. [SimPorts](leaders-rounds/SimPorts.java) has 20 gateways, three stores and 15,000 commits a second for each port, and repeats exactly. [ports.py](leaders-rounds/ports.py) runs real servers. For both, `Crowding` was patched to count every writer as occasional.
Each real figure is one run on a machine with a load of 140 to 280. That makes batches larger, which flatters the ratios, and makes latency meaningless.

| | Before | Five keepers | Now | Goal |
|---|---|---|---|---|
| A busy group beside an empty one, real: cost; leader's thread | 2.2; 3.1 | | 1.08; **1.23**, at 8,000 commits a second and 8 gateways | 1.2 each |
| Simulated parcels for each port, ten ports over one | 6.7 | 1.93 | **2.24** | 1.25 |
| Simulated p99, ten ports over two | 2.5 | 1.0 | 1.0 | 1.05 |
| Simulated handoff, four ports with a slow leader over one | 1.24 | 1.69 | **1.64** | 1.1 |
| Idle socket writes for each of 92 servers | 1,930 | | **Not measured.** 479 with the same 12 stores and 16 gateways | 500 |
| The other ports' simulated p99 in ms: calm; one leader slow; its group lost | | | 11.8; 11.7; 11.8 | No change |

| Simulated ports | 1 | 2 | 4 | 10 |
|---|---|---|---|---|
| Parcels a second for each port, before | 23,200 | 130,900 | 132,000 | 155,600 |
| With five keepers | 21,300 | 26,800 | | 41,300 |
| Now | 21,300 | 27,300 | 36,500 | 47,700 |
| Of those, rounds | 0 | 4,900 | 10,900 | 11,400 |
| Of those, heartbeats, witnesses and announcements | 1,740 | 3,080 | 6,030 | 16,700 |
| p50 / p99 in ms, before | 7.3 / 10.0 | 8.8 / 11.7 | 10.3 / 14.0 | 22.3 / 28.9 |
| Now | 6.4 / 9.0 | 9.0 / 11.7 | 9.0 / 11.7 | 9.0 / 11.7 |

On 8f176e037, three of the simulated rows were run again: 2.19 for the parcels, 1.0 for the p99, and 1.75 for the handoff, which was 2.06 and 3.60 ms.

**The leader's thread** took 16.4 µs a commit alone and 20.2 beside the empty group, and all servers 166 and 180. A round costs the leader a packet for each keeper, and votes that have waited for one no longer share the packet of their batch. In the simulation the empty group adds 11% to all parcels, and 84% to those that the leader's server sends. Asking only the quickest majority first has not been tried.

**The parcels** grow by 26,400 from one port to ten. Of those, 15,000 are that [every store still speaks to every server](who-watches-whom.md#what-stands-in-the-way), and 11,400 are rounds. Twelve keepers in place of five cost 6,500, and no latency.

**The handoff** of 40 writers from all ports, who also watch their own, was 2.07 ms at one port, 2.89 at four, and 3.40 beside the slow leader. Such a holder still waits for its other groups, as promise 30 demands.

**Idle writes.** A cluster of 92 did not get ready, again. With 12 stores, 8 groups and 16 gateways, the connections between stores and gateways carried 8,950 packets a second, which is 560 for each gateway, and those among stores 6,140. With 80 gateways that would be about 550 for each server. The cause is the same as for the parcels.

**A slow or lost group.** A simulated leader that stood still for 30 ms in every 100 took its own port's p99 to 41 ms, and such a follower to 16. On real servers, three ports made 200 commits a second each. When one port's stores stuttered so, no call failed. When they were killed, none of the other ports' 3,961 calls did.

Four ports ran through `machine.sh` in network namespaces with `--fault lose-group`, and without a violation. That machine was too slow to judge the latency. In `KeepersTest`, the loss of any group's stores keeps no commit of another waiting for 15 ms.

Two rolling upgrades from 0.5.0 had seven stores, a gateway and three groups, with `torture load` throughout. The checker found no anomaly in 36,443 and 21,299 transactions. The machine was so busy that calls were refused before, during and after, so these say nothing of stalls. In the simulation, `UpgradeTest` has no failed call.

**Seed 15 of the prototype,** in which a turn never came, was no fault of turns or rounds. Small batches made the batcher of 0.5.0 drop what was due at an appointment and did not fit. That was a `Commit`, whose marks then stayed. The seed passes once the rest is proposed too. bd9da290 had mended it since, and it is trap 242.

The traps 79 to 85 and 300 to 311 plant the model's faults in the code. A named test catches each. Random seeds were not tried on them.

## What limits ten ports, and a hundred

This is arithmetic from the simulation, at 10 to 25 µs for a packet on small machines.

**Ten ports** have 230 servers, of the 256 that are allowed.

- A leader sends 5,700 questions a second to twelve keepers, and takes as many answers. That is 11 to 29% of its thread, beside the 42% that one port took of it on real machines. **This is the first limit, and it applies from four ports on.** Five keepers would take 5 to 12%.
- A keeper takes and answers 4,800 questions a second, on its control loop, beside 2,000 heartbeats. That is 15 to 35% of a thread. Since `RoundPace` begins to stretch rounds at 15,000 questions, about 30 ports fit before latency grows.
- Liveness is a third of all parcels, and grows with stores times servers. It costs each store about 3,000 sends a second, and a leader's thread 2,300 announcements.
- A share that all ports watch makes two followers feed 100 gateways each, which is up to 50,000 packets a second.
- A resolve logs a fence in every group, so a failover's unknown outcomes load all ports. One lost group stops resolves and changes of the keepers, and one full heap forbids growth everywhere.

**A hundred ports** do not fit. They have 2,300 servers.

- Liveness would be 170,000 parcels a port, which is over five times the work. Gateways must hear only the stores that they use, and a store needs a few witnesses and not all.
- Keepers would stretch rounds to about 7 ms, which adds about twice that to a commit. A thread of their own, or one round for all leaders of a zone, would lift that.
- With a hundred groups, some group is without a leader often enough to matter. So resolves must name their groups, and the keepers must change without hearing from all.
- Every server keeps the whole directory, and polls every group now and then.

Separate clusters have none of these limits, and are the answer for ports that share no transaction.
