# A turn that has waited

**Status: current.** It carries out the list in [what-a-queued-turn-costs](../client/what-a-queued-turn-costs.md), replaces that page's rules of 100 ms and 5 s, and ends the entries' way by the shortcut in [a-second-try](../client/a-second-try.md).

## The problem

A queue outlasts its cause if something costs more because it has waited. With the first fixes, a leader that was four fifths busy still never worked off a slow spell. And on 43 machines the entries waited 7 s for a whole run, while turns took 36% of the leader's thread. We found seven such costs.

| What grew with the queue | How we knew |
|---|---|
| A queued edit made an attempt that tickets were sure to hold off | Two attempts for each commit, in the simulation's counts |
| Each request that waited was sent a second time | The same |
| After each slow turn, the search for a rest went through all who waited on its keys | 7% of the leader's thread, on 43 machines |
| Every ordinary attempt looked for tickets in a table that had left the cache, as its filter of 2,048 slots was full | Another 7% |
| A hot turn's frame began at a view up to 250 ms old, if it was granted before its process had answered the notice | In the simulation a late lane then raced every holder, and got later still. The header fell from 127 commits a second to 40 |
| A waiting process probed its shortcut four times a second | With 400 waiting, that is several times the packets of the header's own turns |
| Requests that had been held up came in a burst, and made entries look hot | In a simulated overload with early races, all 64 did, and the followers sent 14,000 packets a second |

## What we built

1. **The leader names the keys that have queues** (`QueueNews`), in a filter of two bytes a key. It goes to a lane whose process has lost or asked in that share, five times a second at most, and rides to the process with a denial or a grant. A call on such a key asks for its turn at once. A key has a queue from four claims, and news begin once one has eight. A list of the keys would take 4 KB, and a word for the whole share [made quiet keys take turns](../client/what-a-queued-turn-costs.md#options).
2. **Followers feed the gateways while there are such queues,** and until the hot key has caught up. A group counted as crowded only by its commits, which a slow leader lacks.
3. **A request that has waited for a tick is acknowledged.**
4. **A hot turn gets no frame until its process has answered the notice,** which tells its view. The early grant still goes at once. A turn that has waited and had no notice gets one then. So a waiting shortcut need only probe every third tick.
5. **A follower sends the next holder one frame.** The notice names the key and the time of the last grant, and the follower waits for the first write after that. It used to send every step until it was told to stop.
6. **Only hot keys use the shortcut.**
7. **A ticket that waits in one share holds no quiet key in another.** It holds them all once it is at the front, so it cannot starve.
8. A rest looks at the youngest 16 rivals. The filter has 16,384 bits. A share has eight hot keys at most, and a much hotter one takes the coolest one's place. A hot key's grant goes ahead of the others that are due.

## Figures

[Berth.java](a-turn-that-has-waited/Berth.java) is the earlier program with hosts that stall, and [switches.patch](a-turn-that-has-waited/switches.patch) leaves one change out. Each figure is of one seed, unless it says otherwise.

This is the quarter berth at 60 µs a message and 850 ns a byte, where the calm load takes 83% of the leader. For four seconds it has a third of its time.

| | Edits a second while they drain | Entries normal after, s | The header | Failed calls |
|---|---|---|---|---|
| Before | 530 | Not in 11 | Never | 60 a second |
| **Now** | **900** | **3** | **6** | **0** |
| Without the news | 595 | 14 | Not in 17 | 304 |
| Without the followers' feeds | 715 | 6 | 14 | 28 |
| Without the wait for the answer | 910 | 3 | 10 | 0 |
| Without acknowledgements | 855 | 3 | 7 | 0 |

`AbortStormTest` has that story, and it passes with ten seeds of twelve. In the other two a process's line refuses a dozen calls on the header, which gets 60 of its 80 commits a second while the entries drain.

This is the whole berth, whose leader has an eighth of its time for three seconds.

| | Before | Now |
|---|---|---|
| Edits in those seconds, of 1,900 | 823, 729, 819 | 978, **2,309, 1,976** |
| An edit's p50 in the third, ms | 1,501 | 232 |
| The header's commits in them, of 100 | 16, 4, 6 | 29, 48, 54 |
| What the leader's lane sends in the next second, MB | 24 | 1.3 |
| Every class is normal after, s | 3 to 4 | 2 |
| While the header drains, packets for each of its commits: from the followers; from the leader | 8.2; 6.5 | 3.8; 5.1 |

Those packets include the probes' answers. The followers' were 5.6 a commit and are 2.7 in a smaller run that had few of those.

On 43 machines, these are single runs on different hosts, before and with all but 2, 6 and the rarer probes.

| | Before | After |
|---|---|---|
| A move's mean wait for turns while the entries wait 5 to 6 s, ms | 24 | 1.0 |
| An edit's time in attempts that lose, in the same runs, ms | 94 | 7 |
| Turns' part of the leader's thread. The later run had a far shorter queue | 36% | 14% |
| Of that, the look-up for ordinary attempts | 7.1% | 1.7% |

**What it costs.** A calm turn on an entry takes two more hops. When that was switched within a run on 43 machines, an edit's p50 rose by 11 ± 10% and its p99 fell by 10 ± 11%, and the leader's lane had 13% less to do. The ninth busy key of a share gets no shortcut. One quiet key in seventy takes a needless turn while its share has queues. In `ThreeHopsTest`'s stutter a handoff takes 6.3% longer than a calm one, where it took 5.0%, over six sequences of stalls. A shortcut that dies while its turn waits is given up half a second later.

## What did not help

| Option | What happened |
|---|---|
| [Race the entries' holders](a-turn-that-has-waited/racing-entries.patch) by the median turn, with hopeful leases | With stalling hosts, 909 edits a second for 885, and a p99 of 186 ms for 195 on the healthy hosts. It took 17% more attempts. Switched within a run on 43 machines, it raised an edit's p50 by 51 ± 18% |
| [A turn whose notice is unanswered steps aside](a-turn-that-has-waited/stepping-aside.patch), and comes back at its rank without a run. The patch is of a draft | 162 handoffs a second for 171, as stalled turns gather at the front and each returns ahead of the one that is ready. If it steps aside only once its frame is due, 167, with 8% fewer attempts |
| News from the first queue of four | While entries still had the shortcut, chance queues sent them to the gateways, and their p50 was 106 ms for 74 |
| A waiting ticket holds no key that has no queue, in any share | A younger writer of the same entry could then pass it, which `NeighbouringTurnsTest` forbids |
| Leave the leader's own frame out of a hot turn | Not built. It is about 150 of that machine's 20,000 packets a second, and the only way when the followers are late |

**Wrong guesses.** We took the header's turns by a gateway for consoles that had just shifted their windows. [By the stamps](a-turn-that-has-waited/tries.txt) of one run, about 400 of 863 were each writer's first, about 400 were one overloaded driver's, and about 50 were left for shifts. So shortcuts are still replaced as before.

We also expected a slow holder's cost to lie in its long leases. But with the leases as they are, a commit at the first to fourth try cost the key 12, 25, 38 and 49 ms. With a flat lease in some phases of another run it cost 11, 17, 27 and 46, and 92 from the fifth on. A slow process is dear to serve in any way.

## The calm edit's tail

With the storm gone, an edit's visible p99 on 43 machines was still 85 to 130 ms in calm seconds. The slowest make a try, a second try, a request and a turn, so we tried to take a step out. [carried-requests.patch](a-turn-that-has-waited/carried-requests.patch) has the switches. These are of the quarter berth with free work, two seeds each, until the edit is confirmed.

| | p50; p99 in ms, with hops of up to 4 ms | With hops of 2.5 ms and stalling hosts | Requests a second, in the first |
|---|---|---|---|
| As it is | 36; 102, 107 | 22; 88, 95 | 134 |
| The gateway asks for the turn when a second try loses | 36; 101, 107 | 22; 84, 96 | 135 |
| No second try | | 31; 93, 96 | |
| No second try, and the gateway asks when the first loses | 43; 97, 100 | 27; 90, 91 | 326 |
| A third try | 35; 111, 112 | 22; 90, 97 | 61 |

**None is kept.** We had expected a saved round trip to show in full. But the slowest edits are those that meet several others in one neighbourhood, whose commits are a window apart in any order. Only a shorter window shortens that tail. The prototype, which takes no turns, had a p99 of 96 ms on the same machines.

In that run an edit's attempt took 17.2 ms from its gateway and back, of which the batch and the log were 9.4. The header's took 6.7, of which they were 4.7. So about 6 ms of each window pass between the gateway and the leader, where attempts are gathered and read without haste, and on the way back through a follower.

## What is left

- **Turns have a capacity.** About 100 of 256 entries can be held at once, so 1,900 edits a second need a turn of under 53 ms, from one commit to the next. On very bad hosts, where the prototype's header collapsed too, they were served 1,830 times a second and waited 5 s. The prototype's entries take no turns, and had a p50 of 65 ms there. No order of grants could hold more than 128, so only a shorter way helps much.
- **The header shares the leader's inbox** with the entries, so it is served slowly until they have drained.
- **`stutter-spell` has no wide band that we have measured.** The storm on real processes needs the whole berth, and so about twelve quiet cores. Five runs with 66 writers, on four cores of a machine whose load was 55 to 110, prove nothing. The old code was normal after 6 and 0 s, and failed 0 and 33 calls. The new was normal after 2, 4 and 0 s, and failed 8,659, 0 and 2. The first of those ran at the highest load, and we did not trace its refusals.
  A later pair had 90 writers and 3,200 commits a second on four busy cores. Neither failed a call. Release 0.6.0, under today's benchmark, was normal at once, and today's code after 3 s. At that size no queue outlasts the spell, so the fault still does not show the storm.
