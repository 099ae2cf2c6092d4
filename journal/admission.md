# One limit, and one rule for refusing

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

That is `WaitForecast`. The process's queue, each line and each group at a gateway has one. Its memory of 6.5 s lies between two tests that we kept: a spell of 6 s must refuse nothing, and one of 7 s must refuse.

What went wrong on the way:

- **A line that is born in a slow spell has no better rate to remember**, and refused calls on a key that could easily have served them. Until it has grown for 6.5 s, a line is assumed to move once for each idle commit.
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

## What it does not do

A caller that tries again at once after a refusal looks like more overload. One that keeps thousands of calls in progress in that way is refused nothing at first, but once it has been, it may go on being refused. The cluster stays at its capacity meanwhile.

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

**Whether that mends the goodput has not been measured on a quiet machine.** On a busy one it kept 95% in one run, but single runs there differ by a factor of two with the processor time that they get. If it does not, the next suspects
are the deletion of narrow first turns, and the floor: with turns taking up room, the delay settled at 60 to 90 ms in one traced run, and [a tight limit has cost goodput before](steady-overload.md#options).
