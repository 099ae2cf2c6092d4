# One limit, and one rule for refusing

**Status: partly replaced.** Its rule for refusing gave way to [refusing-by-the-queue](refusing-by-the-queue.md). The limit and the rest are current.

## The problem

Overload was handled by `Window`, `Backlog`, `Door`, `Crowds` and `Lobbies` in the Java client, by three of those again in TypeScript, and by `GroupLoad` in the gateway. Each had been patched for the symptom before
([overload](overload.md), [slow-spells](slow-spells.md)). A refusal did not say when to try again. And after an outage, calls on stale views went on losing and asking for turns. They are all at commit `1817023`.

## The rule

We began with the plain one: refuse if the queue, divided by the rate, passes the deadline. On paper it fails three of our own tests.

| The test demands | The plain rule | So |
|---|---|---|
| Four seconds at a tenth of the capacity refuse nothing | predicts 16 s | The capacity is the best rate of the last 6.5 s, as in BBR's estimate of bandwidth |
| After twice the capacity, all is worked off in 3 s | keeps a queue of 10 s | The overload is expected to go on, and its excess is added to the queue |
| 4,000 calls in progress wait 4 s each, and are refused nothing | holds, but forbids simply choosing a shorter limit | Nothing is refused unless the work in hand grows |

That is `WaitForecast`. The process's queue and each group at a gateway has one. At first each line had one too, which [was a mistake](#lines-were-hardly-ever-refused). Its memory of 6.5 s lies between two tests that we kept: a spell of 6 s must refuse nothing, and one of 7 s must refuse.

What went wrong on the way:

- **A line that is born in a slow spell has no better rate to remember**, and refused calls on a key that could easily have served them. Until it had grown for 6.5 s, a line was assumed to move once for each idle commit.
- **The gateway never refused in its test.** A session's budget capped the queue first, so it did not seem to grow. Those refusals now count as growth too.
- **Recovery took 7 to 10 s**, against 1.5 to 2.7 before, in runs on a busy machine. We took the cause to be the best rate, which overstates the capacity and so left seconds of work in the queues. An overload that has outlasted the memory now counts 13 times over.

## The limit

`Limiter` keeps the window's signal and its floor. It has no graded cuts, no cautious spell and no second memory of rates: after two slow rounds it falls to the floor, and otherwise it grows by a 32nd. The floor rises with the best rate, and that opens it quickly.

**Lobbies needed no controller.** They were there to let one run in four win. Now a call that takes any free key waits in its share's line, and each commit there lets two run again. `CrowdedShareTest` passes unchanged.

## A view that stands still

| Option | |
|---|---|
| Cut the limit to its least | Not built. Calls would wait unrun, so nobody would learn that their share is known to be down, and reads and blind writes would wait for nothing |
| Hold back whenever the view's age is over a second | Not built. An overloaded or throttled process is often that old while its view moves, and it could starve |
| **Hold back only while the view does not move, and only calls that read and write** | Kept. Their bodies run, and they then queue. A loser puts off its request for a turn, and keeps its rank (`StandingViewTest`) |

## Measured

On a machine with a load average of about 110, `peak --scale 0.02 --fault overload` on six shared cores kept 92 and 86% of capacity before, and 54, 76 and 97% with our first version. Its floor was three quarters of what carries the best rate. We raised that to nine tenths.

**On a quiet machine, that second version carried less than the code that it replaced.** These are three alternated runs of each. The three workloads ran at once, on cores of their own.

| | Before (`953462b`) | After |
|---|---|---|
| `peak --scale 0.05 --fault overload` on 16 cores: goodput, thousands a second | 18.6; 17.8; 18.1 | **13.1; 12.2; 12.9** |
| Of that run's capacity | 89, 84, 98% | **83, 73, 65%** |
| Normal after, s | 1.9; 8.9; 7.9 | 10.9; 5.9; 9.9 |
| Ran out of time as conflicts | 877; 1,418; 1,284 | 2,634; 2,412; 3,907 |
| The same at scale 0.02 on 6 cores: goodput | 8.7; 9.7; 9.7 | 7.6; 7.4; 9.0 |
| Of that run's capacity | 91, 96, 94% | 96, 96, 93% |
| `moves --writers 4096` on 10 cores, thousands a second | 44.4; 47.0; 49.1 | 46.6; 47.5; 43.0 |

So the lobbies and the tables are not missed, and something else is. One omission was ours: `Crowds` had also refused among a share's calls that await turns, and we had left those to their deadlines.
That would explain the conflicts, and each such call holds off ordinary work while it waits. They now count as a line.

## Lines were hardly ever refused

That did not mend it. We suspected the deletion of narrow first turns, and the limit's floor. These are all the runs of one session on a quiet machine, two at once on 16 cores each, with `peak --scale 0.05 --fault overload --warmup 12s --duration 60s`.

| Code | Goodput, thousands a second | Of that run's capacity | Ran out of time | Normal after, s |
|---|---|---|---|---|
| Before the rewrite (`953462b`) | 15.6; 16.1 | 93, 93% | 560; 1,005 | 4.9; 2.9 |
| With turns counted as a line | 9.0; 10.3 | **60, 84%** | 3,138; 968 | 4.9; 3.9 |
| And a floor of 1.5 | 8.4 | 59% | 10,471 | 6.9 |
| And turns take none of the limit | 11.2 | 78% | 8,786 | 5.9 |
| And narrow first turns | 12.0; 14.0 | 93, 87% | 3,370; 9,892 | 6.9; 3.9 |
| Narrow, with that floor; narrow, taking no room | 15.4; 13.5 | 89, 95% | 8,049; 4,816 | 3.9; 3.9 |
| **Any wait for keys is cut off after 1 s** | 15.5 | 97% | 0 | 2.9 |
| The same, with narrow first turns | 15.4 | 91% | 0 | 2.8 |

So the floor was a wrong guess, and narrow turns only eased a symptom. The cause was that the hot share's calls waited for seconds, each holding off ordinary work in a yard. A line's forecast failed in three ways.
The assumed rate, one call for each idle commit, is far more than one process gets of a key that hundreds want. A line of a few calls shrinks by chance in some period, which ended the trend. And a line that had reached the deadline no longer grew.

A fixed second would refuse bursts, slow spells and a storm of 400 writers. So **the lines now share one forecast, that of the whole process**, which has a history and enough calls to show a trend. A line adds only how long its first call has waited.
The prediction is that wait, times the half seconds since the growth became a trend, times the part of the work in hand that is excess. With the usual deadline, a lasting overload keeps lines of 0.8 s. Calls that run out of time count as growth.
We first scaled the wait by the process's present pace against its best, and that refused calls at the very end of a slow spell of four seconds. Counting from the start of the growth refused some in a burst of three seconds (`LongQueueTest`).

In `HotKeyBacklogTest`, 60 processes offer over four times what some hot keys can take. In the second eight seconds, 5,386 calls ran out of time before. Now none does, the keys serve 395 a second of their 407, and each process has at least 50 commits of a mean of 53.

A second session on the quiet machine, with the same command. By then both sides balanced shares by load, and a turn in several groups let go of the others after 300 ms. The second probably does what narrow first turns did.

| Code | Goodput, thousands a second | Of that run's capacity | Ran out of time | Normal after, s |
|---|---|---|---|---|
| A forecast for each line (`03e58c9d`) | 12.4; 16.5 | 94, 89% | 2,752; 10,613 | 4.9; 2.9 |
| **One for the process** | 13.6; 17.1; 16.5; 15.8 | 92, 91, 91, **84%** | 315; 376; 321; 340 | 2.8; 0.9; 0.9; 1.9 |

So the goodput is back, but these runs cannot tell the two rows apart on it. The shared forecast brings the quicker recovery, and the fewer calls that wait out their deadline. Opens took 62 to 87 ms at p99.

**A dip remains.** In three of the four runs the rate fell to 10,000 to 13,000 for three or four seconds, around the time that the offer passed the capacity. It then ran at 15,000 to 20,000. The fixed second of the first session had no such dip.
We take it for the price of letting a burst of three seconds through, but have not shown that.

The same session had one run each of `peak --scale 0.25 --warmup 30s --duration 45s`:

| Fault | Servers' memory | Ordinary classes, visible p99 | Header, visible p99 | |
|---|---|---|---|---|
| None | +7.4% | 35 to 41 ms | 56 ms | |
| `pause-consoles` | +8.7% | 132 to 166 ms | 2.5 s | The three worst seconds were the first three, and the pause began at 2.3 s. From the fourth on, the median second had a p99 of about 30 ms, against about 20 |
| `reconnect` | +7.4% | 61 to 76 ms | 878 calls ran out of time | Views were current after 0.7 s, but service counted as normal only after 21 s. The run was as slow before the fault as after it, and its handoff took 14 ms against 4.6 |

Each fault was then run once more, with `--no-balance`:

| Fault | Servers' memory | Ordinary classes, visible p99 | Header, visible p99 | |
|---|---|---|---|---|
| `pause-consoles` | **+10.3%** | 54 to 72 ms | 301 ms | The median second of the pause had a p99 of about 15 ms. The second in which the consoles woke had 167 ms |
| `reconnect` | +13.1% | 60 to 74 ms | 1,166 calls ran out of time | Views were current after 0.7 s, and service counted as normal after 21 s again |

So paused consoles add one to three points to the growth of a run without them, and the whole is at the edge of the 10% that is allowed. The others keep their usual p99 during the pause, but not in the two seconds after it.

**`reconnect` misses its 5 s by this measure.** The p99 of each second was back to what it had been after 2 s, but calls on the header went on running out of time. The header was overloaded before the fault too. With this fault the consoles
connect through a relay for the whole run, which we suspect of the slow handoff. We have not shown that.

## How many calls a slow line keeps

`HotKeyBacklogTest` allows an overload a p99 of 5 s, and had 4.92 to 5.04 s by seed. That was arithmetic, and not chance. A line never refused its oldest four, a round of sixty processes takes a second, and each call behind a key's holder waits a round more.
The process has one ticket for the key however many wait behind it, so the other three gained it nothing. A key's line now keeps one. In two seeds each, the p99 fell from 4,976 and 4,922 ms to 2,499 and 2,507 ms.
The commits were 3,044 and 3,025 before, and 3,071 and 3,043 after, and the process with the fewest had 43 or 46 before, and 46 after. The cost is that in a lasting overload a third call on one key can be refused, where only a sixth could. The gain was not measured on real processes.

At first every line kept only one, however quickly it moved. That was wrong: on real processes, four times four threads on one key, some with deadlines of a few milliseconds, then had 2,353 calls refused in 70 s, and `status` named an overload all the time.
Calls that run out of time count as growth, and the four had been what kept such a trend harmless. So a line is cut to one only once its first call has waited half a second.

## Callers that try again

Refusals count as growth, so a thousand callers that each try again after a refusal kept an overload going for ever. In the steady state they cannot be told from a real one. The only way that we found is to stop refusing and look:
such callers all get into the queue and it stops growing, while a real overload goes on. So refusals pause for 1.5 s when an overload is 26 s old, and whenever that age has doubled.
A first pause at 13 s left a second's work in the queue, where our test demands a short one by then. The cost of a pause to goodput has not been measured, as the benchmark's overload is shorter.

## The backlog after an outage

At full size, with all stores restarted, ordinary calls were normal 3 s after the last leader. But the calls on the hot share that were begun in the cold seconds stood in line for 3 to 5 s, and that backlog took 25 s to drain.

**The rule cannot shed that by itself.** To a process it is a slow spell followed by a queue that shrinks, and the rule promises to refuse neither. Reordering is no way out, and was not built: with a fifth to spare, serving new calls first
lets most of the old ones run out of time, and serving the old ones one at a time still keeps a ticket of every process ahead of each new call.

What differs after an outage is that the application has been handling refusals until a moment ago. So `RecentOutages` adds one clause: in a share that was just unavailable, a line keeps its first call and refuses the others once they have waited 120 ms.
No process loses its place, and a writer with one call at a time is never refused.

In `HotKeyBacklogTest` the stores are away for 8 s. Once all processes are back, the network is ten times slower for 3 s. The calm p99 is 186 ms.

| | p99 of the calls begun from 5 to 8 s after all were back | Calls that failed before then |
|---|---|---|
| With the rule alone | 2,766 ms | 92 |
| Refusing for a fixed 3.25 s | 645 ms | 497 |
| **Refusing until the lines have been quick for 2 s, and for 6.5 s at most** | 266 ms | 630 |

The fixed time failed because processes came back over more than a second, and the first stopped refusing while the cluster was still slow.

At first a process's own cut-off counted as an outage too. The audit showed that such a process then refused calls on a hot key for the whole 6.5 s, in a cluster that had no backlog. It now takes a gateway's word that something is down.
So when the gateways die with the stores, and are only back after them, nothing is shed.
