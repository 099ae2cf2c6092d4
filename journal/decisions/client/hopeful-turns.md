# A slow process first hopes to be quick

**Status: partly replaced** by [stalled-holders](../store/stalled-holders.md), where a call in a queue hopes for longer. It goes on from [a-stall-buys-no-lease](../store/a-stall-buys-no-lease.md). [what-a-queued-turn-costs](what-a-queued-turn-costs.md) corrects what it says of a backlog.

## The problem

On 46 machines the header's mean handoff was 7.3 to 9.0 ms on fair hosts, and 16.6 on bad ones. A third of it was tail. We took the stamps of the two fair runs apart, to learn whose tail it is.

| Of all the time, in a run with a mean of | 7.3 ms | 9.0 ms |
|---|---|---|
| The first holder wins, and nobody races it | 76% | 86% |
| It is raced, and still wins | 5% | 5% |
| It loses its turn | 17% | 7% |

The first run had two tickets granted at once in a third of its seconds. The second had only races.

**So holders seldom fail. They are slow, and say so.** A call's lease counts its process's recent round trips and waits for a thread, and that foretells its turn well. These are first turns, from the log's reaching the grant until the attempt arrives, in the first run.

| It has asked for, in ms | Turns | Median | Mean |
|---|---|---|---|
| Under 15 | 8,196 | 2.0 | 2.7 |
| 15 to 20 | 2,961 | 2.9 | 4.8 |
| 20 to 30 | 957 | 7.0 | 10.5 |
| 30 to 50 | 285 | 9.6 | 21.6 |
| Over 50 | 79 | about 13 | 32.5 |

Nobody was raced within the time that it had asked for, and a loser asked for twice as much. The prototype races everybody after 5 ms, and forgets losses.

**A slow holder waits to be woken, and not for a frame.** On the slowest driver the grant took 4.7 ms to be read at the median, and about 1.1 on the quick ones. The view then came in 1.1 to 1.8 ms on all of them, where three hops allow 1.5. Under 2% of the turns went by a gateway.

**The step that is too slow is the way to the holder and back.** Its floor is two hops, about 2.0 ms, and its mean was 2.9 among the turns that were not lost, and 4.0 on worse hosts. The next is the log's round. It took 2.4 ms with a calm leader, which is its floor, and 4.0 to 5.9 while the stores lost cores.

## Options

[Moods.java](hopeful-turns/Moods.java) simulates 60 writers on 20 drivers, with a queue that never empties. Four drivers are stopped for 30 to 90% of the time, and the others now and then. A hop takes up to 2.5 ms. [variants.patch](hopeful-turns/variants.patch) has the switches. Each figure is the mean of two seeds, which differed by up to 0.4 ms.

| | Handoff, ms | Runs a commit | The slow drivers' mean wait, ms |
|---|---|---|---|
| As before | 8.25 | 2.19 | 553 |
| A late holder's attempt is not held off by an older ticket that only waits | 8.21 | 2.19 | 554 |
| That, and the winner ends its rival's turn | 8.23 | 2.24 | 555 |
| The first of those, and two lost turns do not double the lease | 7.97 | 2.23 | 543 |
| And the leader races the first two turns whatever they ask for | 7.67 | 2.24 | 524 |
| The same for four turns, and whoever asks for much is raced at once | 7.56 | 2.35 | 523 |
| Alone: the first two turns ask only for the body and the session's quickest round trip | 7.65 | 2.29 | 526 |
| The same with the least of the last three round trips | 7.98 | 2.21 | 544 |
| **With those three if they agree, and else the quickest** | **7.72** | 2.25 | 536 |

We chose the last, as only the client knows what is its body, what is distance, and what is a spell. We had first built the quickest round trip alone. Four stories then failed, as a link that had become longer for good lost two turns in every call. A call that needs over 50 ms even at its best is too dear to run in vain, and asks as before. So does one in several shares, whose lease may get no slack. From the third turn on the lease doubles, so a slow process still gets its turn. A second try [counts as the first of the two](../../bugs/a-newcomer-is-passed-in-its-second-try.md).

In `ThreeHopsTest`'s stutter, over six sequences of stalls and with the quickest round trip, the handoff rises by 4.6 to 7.0%, where it rose by 6.2 to 10.2%. The least served writer has 0.77 to 0.81 of the most served one's commits, and had 0.78 to 0.81. That cannot rise much, as a process that is stopped for a fifth of the time starts no call then.

**It may gain little on fair hosts.** We replayed the real drivers' turns through a model of the queue, and a rule of this kind changed the handoff by under 2% there.

## What failed

**We had expected races to remove the tail, and they mostly move it.** The quicker of two neighbouring turns took 2.2 ms where one took 5.1. But the slower one must be served too, comes back as the oldest, and is mostly still slow.

| In the replay, with a queue that never empties | The first run | The second | Turns a commit |
|---|---|---|---|
| As before | 5.95 | 7.81 | 1.09 |
| Two tickets are always granted at once | 5.27 | 7.00 | 2.01 |
| Three | 5.22 | 6.81 | 2.80 |

A tenth is not worth twice the turns, on a lane that is the limit. Real processes on one busy machine, switched twice a second, gained nothing by it: 14.6 and 15.5 ms, against 14.5.

## The entries' backlog

In the ninth visit the header fell to 20 commits a second whenever the entries queued for over half a second. The leader's lane then ran for 0.6 to 0.76 cores and awaited one for the rest.

**What grows is the number of turns, much more than the cost of each.** That lane granted 1,180 a second on average, where a calm run has about 400. In [Entries.java](hopeful-turns/Entries.java), a wait nine times as long made a turn's tables and frames take about 50 µs in place of 33. A frame cannot grow further, as a waiting process tells its view at each tick. Calls that ran out of time took no turns: leaders pass them over.

On 500 machines an edit took 3.0 runs a commit in such a backlog, and the header 5.8. We infer that few of those are lost turns. An edit's three are its first try, its second and its turn. The header's figure counts the runs of all calls, of which 62% failed. An entry's turn lasted 39.7 ms for the leader and 19.5 for the lane, so half of it passed on the servers.

Racing the entries' turns, and letting first attempts pass tickets that only wait, each changed an edit's mean by under 3% in that simulation. It counts no work, and so has no collapse. **A backlog of entries can still fill the lane.** The cure would be a turn that costs fewer packets, or a second lane on the leader's server.

## Seed 1134

It failed in `343e9e8c7`, as a call had waited for 11 commits of three processes, where nine are allowed. The queue was fair: its turn came 1 ms after its request. But its process had not heard that the key was hot, and so took [a second try](a-second-try.md) first. It waited 4 ms for a thread in that, and the others committed every 0.6 ms. A hint with the first denial would spare it that try, and is not built.
