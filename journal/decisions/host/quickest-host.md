# The lead goes to the quickest machine

**Status: current.** It adds to [stalling-leaders](stalling-leaders.md) and [best-leader](best-leader.md).

## The problem

On 43 machines the lead stayed for half a minute on a host that withheld 2.2 to 2.6 of 6 cores, while a follower's withheld 0.2 to 0.6. Neither rule could see it.

- **The stalls** count wakings that are over 3 ms late. A host takes single virtual cores for a few milliseconds, so most delays are shorter than that, and a leader is left only from 28% on. We infer this from the rule, as that run did not log the figure.
- **The round trips** are a lower quartile, and 8 ms are allowed for a busy leader. Both were made so that queues do not show, and withheld time is a queue.

Nor did anything measure speed. As leaders of the same load, two machines of one kind took 39 and 57% of a core.

## What to measure

These are the stores of one run of full `peak`. Store 1 led.

| | Store 1 | Store 2 | Store 3 |
|---|---|---|---|
| Cores used; withheld | 3.6; 0.5 | 3.0; 0.8 | 2.1; 2.5 |
| **Withheld, of the time that it wanted** | 13% | 21% | 55% |
| **The objects' thread, cores** | 0.36 | 0.49 | 0.34 |
| The thread that only wakes, thousandths of a core | 2 | 4 | 8 |
| The control loop | 0.04 | 0.05 | 0.04 |

- **The withheld part** is the kernel's own count, over the used and withheld time together. A follower wants less time than a leader, so withheld cores alone would flatter it. We had passed over this count because it misses a throttled container and not every host reports it. That speaks for keeping the stalls beside it, and not against reading it.
- **The speed** is what the objects' thread takes. All replicas change the same objects, whichever leads, so that is a benchmark of real work which costs nothing. In the earlier pair of machines it was 0.23 and 0.38, beside their 39 and 57% as leaders. It counts only between stores with the same groups, and while it takes a twelfth of a core on all their replicas.
- **A wrong guess:** that the cost of an idle thread's waking would show a machine's speed, even without load. It mostly follows the withheld time.
- A shorter grace for the stalls would see short slices, but also the waits for a core on a busy leader's own machine.

A handoff took [6.7 ms and 0.33 more for each withheld percent of six cores](new-leaders.md#when-the-lead-should-move). That is close to one over the square of the part that is given, so a machine's slowness is its objects' cores over that square.

## When to move

The directory's leader adds up the logarithm of the leader's slowness over 1.25 times the best follower's, and moves the lead when that comes to 1.5 s. A follower is expected to do as in its bad moments, which are remembered for a quarter of a minute. With a plain average of ten seconds, hosts whose losses were drawn anew every 2 s moved the lead 0.51 times a minute, and now they move it 0.14 times, at no cost on real hosts. The follower must not stall more, or be far further away. Each move makes the next take four times the evidence, until a leader has been no worse for ten seconds.

[replay.py](quickest-host/replay.py) plays real hosts, three at a time, against a fluid model of the header's queue. These are the part of the time in which the header is 0.1 s behind, and the moves in a minute. The first hosts are eight minutes of six, and the second are 95 s of 43 on a bad day.

| Margin; evidence | A move costs 0.3 s | It costs 2 s | Moves |
|---|---|---|---|
| Never | 15%; 46% | 15%; 46% | 0.00; 0.00 |
| 1.25; 0.5 s | 3%; 15% | 5%; 18% | 0.47; 0.65 |
| **1.25; 1.5 s** | 3%; 18% | 4%; 21% | 0.21; 0.55 |
| 1.25; 4 s | 4%; 23% | 4%; 24% | 0.09; 0.35 |
| 1.1; 1.5 s | 4%; 17% | 6%; 20% | 0.37; 0.61 |
| 1.5; 1.5 s | 3%; 21% | 4%; 22% | 0.09; 0.36 |

So nearly any such rule takes away over half of the bad time, even if a move is dear. A margin of 1.5 would do for withheld time, but would keep the lead on store 2 above. What is left is mostly the time in which all three hosts are bad.

The same comparison orders the followers in an election and a hand-over, after their stalls and a far longer way.

## On real machines

In four runs the lead moved under load only to a better machine by the samples, at most twice a minute. Two things went wrong.

- **It went to the worst machine before and after the load,** for factors of 2.2 and 3.6. The objects' thread also reads the copies that gateways ask for. So the leader's was at 0.2 to 0.5 cores, while the followers' averages of five seconds were on their way down to nothing. Speeds are now those of the last second, and count only while every replica is applying.
- **After a frozen leader, the worst machine won the election,** as we infer by its longer log. It made 19, 20, 40, 48, 47, 45, 37, 29 and 39 thousand of the 58 offered, with its thread full at 14 µs a commit, until the rule moved the lead. Its successor made 23, 54 and 76, at 10 µs. A winner that is clearly the slower now hands over at its first tick.

In a later run the lead moved three times in 100 s, each time from a host that withheld 1.3 to 2.7 cores. Withheld time may partly follow the lead: one store lost 1.3 to 1.9 cores as leader, and 0.1 to 0.2 soon after. But it lost up to 2.1 as a follower later, so that run cannot tell. A move counts as having helped after ten seconds, which is too soon if a host reacts more slowly than that.

## What it costs

A store reads `/proc/stat` five times a second, and its pings have two more numbers.

## What it does not do

- A neighbour under the same kernel withholds nothing by this count. If it takes the cores in short slices, neither rule sees it.
- A store that rests for its stalls is no candidate, however quick it has become.
- With several groups it only moves a lead to a store that leads nothing.
