# Late holders, and a new leader's leases

**Status: current.** It replaces [racing-turns](racing-turns.md).

## The problem

A queue drains by the mean handoff, and a holder that stalled kept it waiting for its whole lease, about 20 ms. In the prototype, races took a fifth to a quarter off the handoff among stuttering holders, and cost nothing among healthy ones.

And a new leader expected its turns to take no time, and learned only from those that ended in time. In one traced failover 10 of the header's first 11 turns ran out after 19 ms, while the holders needed 70.

## The rule

Our first races were deleted for their tangle. They had a budget, a rule about who may race whom, and a way to end the loser's claim. All that was there because a doomed attempt cost the next holder a round of the log.
Now that a turn is granted when the attempts ahead are [decided](three-hops.md), it does not. So **a race is only a shorter lease.**

| | Its lease |
|---|---|
| An ordinary or a long turn | What it has asked for, and two usual turns |
| A turn on a hot key of a sole group | What it has asked for less the 10 ms to spare, or two usual turns if that is more |

- When that is over, the next ticket is granted, and whichever attempt comes first wins. The late holder's lane is not told at once, so its attempt still goes the quick way.
- A process answers the notice that its turn is next. If it has not done so by its grant, and has had the time that it asked for, its lane withdraws the ticket as it sends the grant. That races it at once, and needs no new message.
- A loser keeps its rank and asks for twice as much. Of 20 ms to spare, 10 then count, so a slow process soon has a turn that is long enough.
- The usual turn is a mean over 16, apart for hot turns by a shortcut. A turn that runs out counts with the time that it had. One slow holder thus adds about a sixteenth. If half of the holders are late, the lease grows until they are not, which replaces the budget.
- Until a turn has ended, a leader allows a tick for the way. The first turns count with a weight of 1, 1/2, 1/3 and so on.

## Figures

In `ThreeHopsTest`, 18 writers queue, and a third of them are stopped for a fifth of the time.

| | Hops for a handoff | Runs a commit |
|---|---|---|
| Calm | 3.44 | 2.00 |
| Stuttering, without races | 4.69 | 2.06 |
| With races, as soon as a look every 2 ms finds the holder late | 3.93; 4.11 | 2.07; 2.09 |
| With an exact timer, for four sequences of stalls | 3.91 to 3.99 | 2.08 |
| And a holder that has ignored its notice is raced at once | 3.67 to 3.84 | 2.08 |

So stalls cost 6 to 11% where they cost 36%, with a queue that never empties. `storm` on real processes took 2.03 runs a commit, where it took 2.00. [three-hops](three-hops.md#figures) has the figures of `peak`.

## What was not kept

| | Result |
|---|---|
| Races with several groups | Beside a slow group the hot key made 670 commits where the test demands 758. The holder waits for the other group, and so does its rival |
| Races for all turns | The entries' p99 under stalls went from 82 to 75 ms by the shortcut, and from 133 to 115 by gateways, in one seed each. That is near the noise, and each race wastes a run |
| The turn goes to the oldest waiter that has just answered | Not built. It needs a message to the leader for each turn, to save the run of a process that has stalled. The prototype gained 6% by it among stuttering holders, which is what the ignored notice gains here, with a queue that never emptied |
