# A backlog that would not drain

**Status: current.**

## The problem

After the hot group's leader was frozen for 8 s at full `peak`, ordinary commits were back in a second. The schedule's 256 entries were not: they served
1,250 edits a second of the 1,700 offered, for the rest of the run. On slow machines they fell into the same state with no fault.

An edit reads an entry and both its neighbours. Tickets waited for *every* older ticket that they conflicted with, even one that was itself only
waiting. So a slow turn held up its neighbours, they theirs, and so on along the schedule, and nearly all entries stood idle.

## Options

`NeighbouringTurnsTest` drives the leader's queues alone, in virtual time: a backlog of 2,000, turns of 15 ms, and one in ten of 60 ms.

| | Turns a second | Mean wait | Longest wait |
|---|---|---|---|
| Strictly by age | 3,069 | 0.65 s | 1.14 s |
| Pass older tickets that are themselves waiting, unless they write the same key | 5,453 | 0.37 s | 1.48 s |

We chose passing. With the same backlog its unluckiest ticket waits 30% longer, but with the same *load* it has a backlog far more rarely. Writers of one key
still go strictly by age, so `storm` is unchanged. An older ticket that comes to the front now often finds a younger one granted, so it waits
twice the usual turn, not 10 ms, before it takes the turn away.

## What shows that nobody starves

The test first bounded the longest wait by three mean waits. That is not true of passing (1.48 s against 1.1), so the bound became 2 s. A second reader then planted
five faults in the queues, and the bound caught none:

| Planted | Longest wait that the test saw |
|---|---|
| Nothing, over nine seeds | 1.29 to 1.81 s |
| A ticket at the front holds nobody off; or fails to for one newcomer in eight | 1.66 s; 1.57 s |
| Writers of one key do not go by age | 1.72 s |
| A grant does not look for older tickets again | 1.42 s |
| One ticket is never woken | 1.26 s, as only waits that ended were counted |

So no bound on the wait can tell them from chance. The test now checks at each grant the two rules from which progress follows: writers of one key go by age, and an older
neighbour is passed only while it waits for a still older one. That catches all five. The bound stays, and counts those who still wait.

## Leases at the leader

The same runs showed single handoffs of up to 1.4 s. A lease began only when the gateway had sent the view, and was ended only by the gateway. So a
stalled gateway, or a view that was stuck, stopped the whole queue for up to a second. The leader now ends a turn itself, after the lease and twice the
usual way there and back: 25 to 35 ms in `peak`. It did so for the header up to once a second. A holder that is merely late still wins if
its attempt comes first, so a wrong guess costs one attempt. Turns in several groups are still ended by the gateway, as no one leader knows when they begin.
