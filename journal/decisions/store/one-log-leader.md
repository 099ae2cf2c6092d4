# What does a leader spend beside deciding and applying?

**Status: current.**

## The problem

On 46 machines, full `peak` collapsed at 37,000 commits a second, with the leader's thread at 26 µs a commit. About 45% of that thread went to admitting and answering attempts, to turns and to the network, mostly in look-ups that wait for memory.
The goal was a third of that. **It is not met.** The changes below aim at about 15 of the 45 points. With them, cheaper deciding and small batches together, those machines kept up to 44,000 and then collapsed.

## What changed

| Cost, in % of the thread | Cause | Now |
|---|---|---|
| 4.7 | Under a backlog somebody waits in most shares, so attempts were decoded, put into a table of claims, and taken out again | Plain attempts are listed by the hashes of their writes, in a ring from which nothing is taken out (`AttemptLists`) |
| 4.2 | A binary search of a long queue followed two pointers at each step | The ranks lie in an array (`Peers`) |
| 1.9 | An attempt was decoded to see whether it meets a turn | Its hashes are tried against 64 bits for each share |
| 1.7 | Each tick walked all tickets, about 8,500 | They are walked only when one can have lapsed |
| 1.3 | `Trace.leave`. We take this for the first touch of a cold id, and not for tracing | One short loop first touches a batch's requests |
| 2.3 | Look-ups of each attempt's request and ticket | The tables are sparser. A claim leads to its ticket without one |

## What it gains

[TurnsCost.java](one-log-leader/TurnsCost.java) times only the work on turns, beside batches of 800 attempts. These are ns of the thread's time for an attempt, old and new alternately, on a machine with three times as many runnable threads as cores. The changes were not timed one by one.
Both versions granted the same turns at the same times.

| Tickets; collector | Before | After |
|---|---|---|
| 20; Shenandoah | 355; 247; 496 | 254; 198; 157 |
| 100; G1 | 452; 468; 513 | 339; 363; 437 |
| 8,000; Shenandoah | 10,320; 5,437; 4,155 | 5,281; 4,435; 3,938 |
| 8,000; G1 | 8,248; 8,307; 5,002 | 5,440; 3,220; **5,784** |

So the gain there is about a quarter, with much noise. A small `peak` on four of those cores was useless: it made under 3,000 commits a second with either version, and the old one did not finish.

## A backlog still makes a commit dearer

- **It makes losers.** Slower commits conflict more, and each loser takes a ticket. Each claim of a ticket is looked up about a dozen times, in three tables, between its request and its attempt. One record for each claimed key, with its waiting, front and granted holders, to which the ticket points, would need one look-up. It is not built.
- **Gateways repeat each waiting request every three ticks,** with all its claims. For 8,500 tickets that works out at 28,000 messages a second, near the number of commits. One renewal for a whole lane would do, but changes the peers' wire.
- **Hot attempts wait outside the leader too.** The gateway waited 176 ms for a hot entry's vote, and the leader had it for 85. At half the load it was 83 and 56. No order of batches shortens the rest.

The leader's packets (6,650 a second, 8% of the thread) are unchanged.

## Small batches need turns to pass the backlog

Once a backlog is spread over small batches, an attempt that had a turn would wait at its end. On 46 machines that took 367 ms, and the hot entries fell from 588 commits a second to 111.
Such attempts now get a batch of their own while there is a backlog. At first we let only hot keys pass, for fear that the queued readers of a holder's keys would lose and ask for turns. That cost is still unknown.

Only `BatcherTest` shows the new order, and it has not been timed. The next step is `peak` on many machines, with and without it.
Of 300 seeds, 873289 failed, as it does without the change: a consumer loses history after a sole replica's server is removed.
