# Who is served when a round of the queue outlasts the deadline?

**Status: partly replaced.** Places are still kept. Ranks of over five minutes were deleted ([deleting-on-the-servers](deleting-on-the-servers.md)).

## The problem

[An audit](../verify/audit.md#starved-writers-slower-turns-or-a-slower-machine) on starved cores left 174 of 400 writers of one object without a commit. We first put that down to the machine, and documented it as a limit.
But the machine only decides how many are served. That it was the *same* ones each time was our doing. Whoever has just committed queues again at once, and whoever waits in vain only at its deadline, behind them.
So a circle as large as one deadline's handoffs keeps the object to itself. `SlowHandoffsTest` shows it with 30 distant writers and a deadline of a quarter of a round: in 120 commits one had 19 and five had none.

## What we chose

The process keeps the rank of a call that ended in the queue, and gives it to its next call that loses on that key (`KeptPlaces`, in both clients). We weighed two other ways on paper:

- **The leader remembers who was passed over.** That needs no client's help. But a failover forgets it, and two groups would remember differently, while one order for all groups is what rules out deadlock.
- **Draw lots among those who wait.** Nobody would starve for ever, but no wait would have a bound, even in a short queue.

A rank is already the process's to state, and ties go by id, so nothing changes on the wire or in a leader. What needed thought:

| | |
|---|---|
| Pauses and reconnects | A place never expires. Used late, it passes the queue once, and a failed call has paid for that. Memory is bounded by keeping 1,024 |
| Two calls, one place | The call that takes a place removes it, and puts it back only if it fails too |
| A reader uses up a writer's place | Places are kept by key *and* mode |
| A call on a hot key is never told its rank | It keeps the view in which it asked, as after a reconnect. That is never before its own last commit |
| The turn comes too late to be used | The place is kept once more. But not twice, or a body that cannot finish in its deadline would have every turn |
| A round takes over five minutes | A gateway raises older ranks to that age, which would bring the circle back. It now believes an older one if that session has waited with it in vain, for one request at a time (`OwedRanks`). A liar gains nothing but by waiting |

## In the simulation

The three stories of `SlowHandoffsTest`: no pause, a pause between tries, and the loss of the leader with its gateway. Each has 120 commits.

| | Commits of each writer | Writers with none |
|---|---|---|
| Before | 0 to 20 | 5 to 10 |
| Kept places | 3 to 5 | 0 |
| Kept places, with the five minutes cut to 1 s and no owed ranks | 0 to 7 | 1 to 3 |
| The same, with owed ranks | 3 to 5 | 0 |

## On starved cores

`audit --seed 301 --duration 1s --clients 1 --groups 2 --faults CUT --storm 400`, the code before and after side by side, on cores that other work used too (load 17 to 58 on 32). These are all nine pairs.

| Cores | Before: commits | writers with none | After: commits | writers with none |
|---|---|---|---|---|
| two each | 1,862 | 0 | 1,380 | 0 |
| three for both | 1,082 | 0 | 1,033 | 0 |
| three for both | 937 | **36** | 913 | 0 |
| three for both | 621 | **148** | 634 | 0 |
| three for both | 627 | **156** | 632 | **5** |
| two for both | 217 | **311** | 603 | **39** |
| three for both | 554 | **195** | 525 | **43** |
| two for both | 399 | **220** | 383 | **124** |
| one each | 543 | **188** | 293 | **198** |

**The audit's row still fails below about 20 handoffs a second**, and must: its writers start no call after 20 s, and 400 cannot all be served by then. About a third of the commits above came after that, as the last calls ended.
We read the order of commits in two of those runs. Of the first 204 in the slowest, 202 were by different writers. In the one that left five out, the first round was still going on when they stopped trying.
Before, the second round began after 10.8 s, with half the writers still waiting.

Calls still fail at their deadline, and more of them than before, since all now wait a whole round: 428 against 204 in the third pair.
