# Why the rate swung in an overload

**Status: replaced.** The window, the backlogs and the allowance for slow spells gave way to [admission](admission.md), and narrow first turns were deleted ([deleting-in-the-client](deleting-in-the-client.md)).

## The problem

Goodput must stay at 90% of capacity, and [on a quiet machine](overload.md#on-a-quiet-machine) it was 93, 77 and 66%. We had suspected the allowance for slow spells. This time we looked: at each kind of thread's processor
time every second, at profiles, and at each process's window and stages twice a second. All runs are `peak --scale 0.05 --fault overload` on 16 cores, unless they say otherwise. There were three causes.

1. **The compiler** took a third of the cores just as the overload began. [That has its own entry](../host/compiler.md).
2. **Some costs grew with the queue.**
3. **The window hunted.** Under a constant offer of 40,000 a second, the rate swung between 11,000 and 27,000 about every five seconds. We were switching the allowed queueing in those runs, but it also swung while that stood still.

## Costs that grow with the queue

- **Searching the ledger was 18% of the stores' threads.** An id is born when its call starts. After seconds in a queue, ids arrive so far out of order that every block of those seconds spans the birth that is sought, and the
  one filter of recent births had forgotten them. Now each block gets a small filter when it is first searched (`BirthFilter`). That left 2%.
- **Sweeping was 12% of the clients' loops**, since some deadline was always near. The least gap between sweeps now grows with the number of calls. That left 9% in one profile, on a busier machine, so it gained less than we had expected.

## The hunt

The window opened by a quarter every 100 ms while attempts were quick. But its real cost comes a second later, as a **convoy**: staler snapshots lose, a loser's ticket holds off younger attempts, and those ask for turns. By then the
windows were five times too wide. The convoy then took three quarters of a window that had been cut to its floor, and for two seconds hardly any new work went.

| In one run, the seven services together | In flight | Awaiting turns | Commits a second, all processes |
|---|---|---|---|
| At the top of a swing | 3,000 to 3,300 | 1,800 to 2,800 | 25,000 to 27,000 |
| At the bottom | 700 to 1,050 | 1,500 to 2,900 | 11,000 to 12,000 |

**One seed of the convoy is the hot berth.** A `hotMove` waits seconds for its entry, and all that time its ticket held a container and a slot in a yard, in the way of ordinary work.

## Options

These are all the runs on machines that did nothing else, each with 12 s of overload. Rows that are *side by side* ran two at once, on the halves of one machine. The measure is the [stricter one](overload.md#why-runs-sank).

| Code | How | Capacity, thousands a second | Goodput, thousands | Of capacity |
|---|---|---|---|---|
| Before, an earlier day | alone | 23.4; 26.0; 28.9 | | 93, 77, 66% |
| Before | in turn with A | 20.8; 22.6; 21.9 | 19.5; 20.6; 18.9 | 94, 91, 86% |
| A: less queueing while attempts lose | | 23.8; 20.6; 28.0 | 15.4; 15.1; 14.5 | **64, 74, 52%** |
| B: a gentle opening, and convoys noticed sooner | side by side with C | 24.2; 21.9 | 20.8; 21.4 | 86, 98% |
| C: B, and three tries without a turn in a convoy | | 24.4; 25.4 | 21.4; 21.8 | 88, 86% |
| **D: B, and narrow first turns** | side by side | 20.8; 20.4; 22.0; 23.2 | 18.7; 19.3; 20.0; 19.7 | **89.8, 95, 91, 85%** |

A to D all have the cheaper compiler, ledger and sweeps. B and C ran with probes, and each later row has other changes of that day too. Latency was normal within 3 s in every run.

- **A looked good on a busy machine, and was much the worst on a quiet one** (`Tolerance`, in `c36f8e8`). It kept the delay to that at which a tenth of attempts lose, which kept the convoy small. But the hot berth's writers have windows too small to cut.
  With less delay they made twice the commits, each dearer than an ordinary one, and kept the delay up. The services gave way by 5% a second, which is how fast they forget their best rate. That is our reading of the timelines; those runs had no probes.
- **C** ([the patch](steady-overload/tries-without-a-turn.patch)) has a loser wait for a fresher view and try again, holding nothing. It made a quarter more attempts for the same goodput, as a key that a ticket holds is still held on the third try.
- **D** leaves the other shares out of a first request, where turns are slow. In one pair of runs on a busy machine, the services had 140 to 380 calls awaiting turns, against 230 to 750 without it. It costs a call at most one more
  run, at its old rank, and does nothing while turns are quick.

## The choice

D. **It does not always reach 90%.** Its worst run is better than the old code's worst, but on the same day the two cannot be told apart, and none of D's was offered as much as the two old runs that sank.
A dip of a fifth remains, for three to five seconds after the offer doubles. The hot berth's queues are longest then, and the first refusals begin.
