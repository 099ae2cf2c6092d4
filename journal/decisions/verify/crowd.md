# A run on a thousand machines

**Status: current.**

The port's 3,150 processes are to run as operating-system processes on 1,000 machines, through five calm minutes and six faults. That run is costly, and is made once. So the question was what in `bench` would
break at that size, or when machines go missing. [benchmarks.md](../../../docs/benchmarks.md#on-a-crowd-of-small-machines) says how a crowd works now. **Only 500 machines could be had, both [with 0.4.0](#on-500-machines) and [with 0.6.0](#the-crowd-of-060).**

## What parts could not do

| In a run of parts | Why not with a thousand | In a crowd |
|---|---|---|
| Every part has a fixed number, and all wait for all | In an earlier run 11 of 200 machines could not be given the program. While we rehearsed, 4 of 90 machines vanished in one second | A roll call, and a chair that gives the processes of the missing to others |
| Parts meet on the measured cluster | A thousand more sessions count as load when gateways divide the processes, and the faults would strike the meeting | A server of its own |
| One sum of all tallies | A single lost machine leaves it unknown, and with it whether any confirmed commit is missing | A sum for each share. A lost machine of consoles costs 5 to 7 of the 400, and a service 17 |
| Every part measures the floor | Each would probe once in 20 s, over a path gone cold | Twenty do |
| Result files are collected by hand | About 70 MB in a thousand files | They are handed in at the assembly, and the chair writes one of under 1 MB |
| One fault, at a planned moment | A fault may take half a minute to reach all machines, so no end can be planned | The load runs until the chair is told, and events are given by their time of day |

We kept parts beside the crowd, because they need no server apart and can cause their own faults. A small HTTP coordinator in place of the assembly would have been more code than a share.

With 973 imitated members in one JVM, whose results had the real sizes, the chair merged everything in 22 s on six busy cores. That was after short lists replaced the histograms of a console's seconds. We did not time it before; our estimate
was over 200 s. On the same cores the chair loaded the full port into one server in 25 s, and a reader opened all 400 shares in 4 s and checked them in 11 s.

## JVMs on one core

We had expected that services would need two cores, and that the serial collector would do for consoles. Both guesses were wrong. Each machine of a rehearsal was given one variant, so the samples are small, and
the machines' own speeds differ by a factor of two or more.

| Machines of one core | Part of the core in use | Longest pause |
|---|---|---|
| 3 or 4 consoles, serial collector, quick compiler only | 0.11 to 0.49 | 133 ms, in a full collection for the classes' memory |
| 3 or 4 consoles, Shenandoah, quick compiler only | 0.26 to 0.41 | under 1 ms |
| 4 or 5 consoles, the same | 0.09 to 0.49 | not logged |
| 4 or 5 consoles, Shenandoah, both compilers | 0.32 to **0.98** | not logged |
| A service and a console, Shenandoah, both compilers for the service | 0.31 to 0.71 | under 1 ms in the one that was logged |
| The same, quick compiler only | 0.56 | under 1 ms |

In the run with the machine at 0.98, the header's p99 was 5 s, against 0.2 s in the run before. So one overloaded machine of hot consoles seems to be enough to spoil the headline, and the report now has each machine's load.
An idle JVM with Shenandoah woke 212 times a second, and 20 times with the last line below.

    -XX:+UseShenandoahGC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch
    -Xms256m -Xmx256m -XX:TieredStopAtLevel=1      for a console
    -Xms1g -Xmx1g                                  for a service
    -XX:+UnlockExperimentalVMOptions -XX:ShenandoahControlIntervalMin=100 -XX:ShenandoahControlIntervalMax=200 -XX:-ShenandoahPacing -XX:-UsePerfData

## The rehearsals

Each had three stores and two gateways of two cores, TLS, 60 s of warm-up and 100 calm seconds. Then came real losses of power, a partition and a pause. The servers were about two thirds busy, and half of all consoles were hot.

| | 1 | 2 | 3 |
|---|---|---|---|
| Scale; processes | 0.04; 127 | 0.045; 143 | 0.035; 111 |
| Members | 38 | 37 of 38, and one destroyed under load | 35, and two destroyed while they opened their shares |
| Calm visible p99: worst ordinary class; header | 114 ms; 209 ms | 176 ms; 5,046 ms | 125 ms; 194 ms |
| Floor's queued p99; idle | 59 ms; 21 ms | 65 ms; 39 ms | 211 ms; 55 ms |
| *Seconds until ordinary calls were normal, after* | | | |
| the hot leader lost power | 1.4 | 6.3 | 3.1 |
| a partition healed | 3.4 | 2.9 | 6.3 |
| consoles resumed | 1.9 | 0 | 1.9 |
| the hot share moved | 5.8 | 0 | 0 |
| a store was emptied | 1.3 | 1.1 | 1.4 |
| all stores lost power: until every group had a leader, and from then | 14 and 17.4 | 11 and 6.3 | 17 and 13.9 |
| Unknown outcomes, all resolved | 939 | 242 | 890 |
| Violations | 0 | 0, with 7 shares' tallies unchecked | 0 |

The third had the final JVM options, and its members' machines were 0.13 to 0.51 busy. The one at 0.51 had taken over a service beside its three consoles. We added that takeover after the second, when more machines had vanished
from other runs, apparently while they claimed their heaps.

Ordinary calls failed only in the partition and around the loss of all stores. These small stores are slow while their JVMs are cold, and that showed in three ways:

- A cold store was taken for slow four times. In the first two rehearsals that barred it from leading for ten minutes. Now the bar goes by its uptime, and in the third it was under a minute.
- Handing the lead back to a restarted store can cost more than losing it did. The ordinary p99 was near 1 s for up to three seconds. In the third, 13 s after a store was emptied, the p99 of all calls rose to between 0.4 and 4.1 s for eleven seconds.
  The table's 1.4 s does not show that, because service counts as normal after three good seconds. So read an event's worst p99 too.
- After all stores had lost power, service was never normal within 5 s of the last leader. In the third, calls were refused for another 7 s.

# With one group

## The rehearsal's question

The scripts last ran with six groups, and the run on 1,000 machines is made only once. Do the same commands still carry a crowd of about 45 machines through the loss of the leader, a cut, paused consoles and the loss of all stores' power, to a checked record?
One machine cannot say, since it cannot lose power or be cut in two.

## It does

Only the number of groups had to change in the script. The rehearsal ran `96ddfe8e` at scale 0.035, with 111 processes on 37 members, four stores and three gateways of two cores, and TLS. It cost 8 core-hours.
In 30 calm seconds the worst ordinary p99 was 65 ms, and the header's 144. All 1,480 unknown outcomes were resolved, and there was no violation.

| Event | Ordinary calls were normal after | They failed |
|---|---|---|
| The leader loses power | 0.9 s | never |
| The next leader, a gateway and four members are cut off for 20 s | 1.5 s from the healing | 8,134 times, which is about what those members send |
| Two members pause for 20 s | 0.8 s from their waking | never |
| All stores lose power, and are started 4 s later | 14.5 s from their start, of which 11 passed without a leader | 31,258 times |

A store that had lost power took 6 to 7 s until it listened, and once 15 s, although it had only 166,000 objects.

# On 500 machines

## The question

So far 158 processes have shared each JVM and each machine. Does the port keep its promises when each of its 3,150 processes is one of the operating system's, on 1,000 machines, and real faults strike at full load?

## It stays right, but it is slow

**There was no violation.** All 473 members finished, so every share's tallies were checked. All 22,933 unknown outcomes were resolved, and 18,434 final copies were equal.
**The target for speed was missed by far.** [The report](../../runs/0.4.0/reports/crowd.json) has the figures, less each machine's own and two of the timelines.

No more than 500 machines could be had. There were 6 stores of 6 cores, 20 gateways of 3 and a chair. The two services that read everything had 4 cores, and the other 471 members had 2, for a service and a console, or for about nine consoles.
The code was `c48594fcf`, with TLS and one group. It cost 504 core-hours, of which 265 were lost to two interruptions on our side. So only one minute was measured, and the faults came closer together than in the rehearsal.

| The measured minute | A second | p50 and p99 until visible, ms | Unfinished |
|---|---|---|---|
| Ordinary classes | 57,731 | 40 and 1,278, in the worst | 17,394 |
| `hotEntry`, `hotMove` | 1,659 and 194 | 383 and 469; infinite | 1,675 |
| The header | 69 | 8,061; infinite | 1,906 |

A handoff took 14.5 ms, and the floor 13.8, so on these machines nobody could have served the header. The idle floor was 5.6 ms with a queued p99 of 52, and the run therefore counts as a miss.
The members' JVMs took 178 cores, where twenty shared JVMs take 28. Hosts withheld 2.2 cores from one of the followers, and over a core from five of the gateways. The leader's was good.

The load went on for six more minutes without a fault. In most half minutes the median second's ordinary p99 until confirmed was 220 to 540 ms. In the minute in which the lead was moved off a store that had become slow, 394,000 ordinary calls failed.

| Second | Event | Ordinary calls |
|---|---|---|
| 446 | The leader loses power, amid 1,000 commits a second over five shares, and is started again | None failed. The worst p99 was 1.5 s. They were normal after 3.5 s, by the low standard of this run |
| 455 to 468 | 17 machines of consoles pause. Two gateways and 47 members are cut off for about 7 s | 44,351 failed. While the cut held, that was a tenth of all, as many as its members send |
| 468 | The cut has healed | **1,900 a second went on failing** until the next fault, 8 s later |
| 477 | All stores lose power, and are started 1.5 s later | There was a leader 10 s after the start, and the full rate after 22 s. 1.06 million failed. **2,400 a second still did** when the load ended, 28 s after the start |

We do not know why those calls went on failing, since we did not keep the members' logs. The rate is that of five or six services. The cut made 315 views stale, about 70 of which stayed so after it had healed, and 64 until the load ended 37 s later. By then sessions on at least seven gateways were 42 to 48 s behind, so the cut is the cause, and the restart is not. Their tunnels may have been slow to return, or it is a fault of ours. Every copy did become current after the load.
The times are those at which the faults were ordered, and the cut and its healing each took 5 s to reach all machines. Unlike the rehearsal's, this cut spared the stores.

# The crowd of 0.6.0

## The question

On 500 machines, a fifth of the processes that had been cut off stayed stale, and the members' logs were not kept. Does 0.6.0 keep every promise through five calm minutes and four faults, with each of the 3,150 processes in a JVM of its own? Is every view fresh within 5 s of a healing, and what is each class's p99 beside the floor?
One machine cannot hold 3,150 JVMs. We rehearsed on one, with 64 processes, TLS, and a network namespace for each of 14 machines. That had no violation, and all 314 unknown outcomes were resolved.

## No promise was broken, and no hot class kept up

We asked for 1,000 machines, and again could have only 500, of the same sizes as before. The code was `1d6328673`, with TLS and default settings. The visit took 25 minutes and cost 428 core-hours. [The report](../../../docs/performance/runs/crowd.json) has the figures, less each machine's own and two of the timelines.

**There was no violation.** All 473 members finished, all 25,461 unknown outcomes were resolved, and 18,518 final copies were equal.

| Five calm minutes | A second | p50 and p99 until visible, ms | Unfinished |
|---|---|---|---|
| `status` | 29,956 | 57 and 4,850 | 53,903 |
| `localMove` | 14,983 | 59 and 3,981 | 24,442 |
| `crossMove` | 11,987 | 59 and 3,523 | 18,843 |
| `fiveShares` | 1,003 | 59 and 2,130 | 4 |
| `hotEntry` | 1,488 | 6,816 and infinite | 62,394 |
| `hotMove` | 173 | 6,980 and infinite | 7,958 |
| The header | 38 | both infinite | 18,585 |

The floor was 5.7 ms idle, with a queued p99 of 40, so the run counts, as a miss. Under load the floor was 15.4 ms, and a handoff took 26.2. **That is worse than the one minute of 0.4.0,** whose handoff took 14.5 ms on a floor of 13.8, and whose entries kept up.

**The cluster has two states.** While the entries did not queue, as in seconds 100 to 150, half of all calls were confirmed in 16 to 21 ms, and 99% in 66 to 146. Once they queued, they did so for minutes. An entry's turn then took 40 ms, and its commit 13 more. Each entry conflicts with 22 calls a second, so that is all the time there is.
Every call on an entry then needs a turn, and makes three attempts. The turns come by the 400 shortcuts, so the leader's lane and its tunnel took 0.7 cores each, which keeps the turns slow. The 40 hot services had two thirds of the failures, most of them ordinary calls, which waited behind their own processes' hot calls.

| Second | Event | What followed |
|---|---|---|
| 311 | The leader loses power, amid 1,000 commits a second over five shares, and is started again | A successor led after 0.6 s. Seconds 311 to 315 had 16, 38, 80, 93 and 81 thousand commits, and no more calls failed than before. When the old leader came back, up to 125 views were stale for some seconds |
| 382 to 405 | Two gateways and 47 members are cut off | 308 views were stale, and the calls of those processes failed |
| 399 to 409 | The cut heals, machine by machine | **All 308 processes were connected by second 406, and every view was current at 413.** But up to 64 views were stale again for 4 s from 424, and for 7 s from 435, as processes moved back to the two gateways |
| 464 to 480 | 17 machines of consoles pause | The ordinary rate fell to 41,000 for some seconds. Every view was current 3 s after the waking |
| 506 | All stores lose power, and are started 4 s later | There was a leader 9 s after the start, a commit after 12, and the full rate after 14. A million calls failed, all before that. With 0.4.0 the full rate took 22 s, and calls went on failing |

So the processes that stayed stale with 0.4.0 now come back at once. By the report's stricter count, which wants no stale view at all until the next event, the healing took 46 s. The hot classes' queues kept the report from calling service normal after most events, so its times for that say little.
