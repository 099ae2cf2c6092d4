# Followers that practise leading

**Status: current.** It replaces the rehearsal of [new-leaders](new-leaders.md), and adds to [compiler](compiler.md).

## The problem

A follower has never run a leader's code. In a takeover on 46 machines, the new leader's best compiler took twice as much processor time as its own thread, just when a backlog had to be drained.
The bound is a successor that has led under the same load, whose first commits cost what the old leader's did. A toy had been tried twice, and taught the compiler a toy's habits.

## The design

A follower of a busy group asks its leader for a copy of 0.3 s of its messages. It plays them to a real `StoreGroup` on a thread of its own, in turn at their own pace and as a takeover: eight times as fast, with old snapshots and repeats.

- **It cannot do harm.** It has its own state, clock, memory account, meters, mesh and disk. Of the server it sees only the roster, which answers questions. A failure ends its thread and nothing else. The simulation runs it, and there a failure fails the seed.
- **It meets the real classes.** Compiled code that has seen only a stand-in is thrown away at the first real call. So the log is three real replicas in memory, behind the real `ReplicationTimer`, on a real Netty loop and in real time.
- **Its data is made from the sample.** Each object that is patched or deleted is put there first. Forking the real shares would have made the real writes copy their pages, as a checkpoint does.
- **Its clock is a millisecond behind the sample's,** so that a hot key's next writer is not stale.
- It plays for half of the time until it has played a million attempts, and then twice in 20 s. It stands aside for 5 s after any change of term, and while the server leads a busy group, stalls, or is short of memory.

We did not build followers that decide on their real state. The decider and the applier check each other, so decisions that are thrown away would have needed a second mode in the safety rules.

## What each option gains

These are single runs on six cores of a busy machine, at 12,400 commits a second, with a frozen leader. Compiling is in core-seconds, and traps are compiled units thrown away, both in the first 4 s. The old leader took 26 to 31 µs a commit, mostly for its small batches.

| | The new leader's µs a commit in its first second | Its C2; its traps | A gateway's C2; its traps | The header's p99 in the second after, ms |
|---|---|---|---|---|
| Nothing | 36 | 3.9; 68 | 0.7; 30 | 967 |
| **The shadow** | 14 | 1.2; 62 | 0.5; 30 | 84 |
| The shadow, and [no uncommon traps](shadow-leaders/no-traps.patch) | 14 | 1.2; 13 | 0.4; 8 | 7 |
| [An AOT cache](shadow-leaders/aot-cache.sh) that has seen two failovers | 15 | 3.2; 14 | 0.1; 5 | 614 |
| The cache and the shadow | 15 | 1.4; 14 | 0.1; 6 | 12 |

An earlier run of the shadow, in which the other follower went on playing on the same cores, had 21 µs, 1.8 and 688. Hence the standing aside.

These are on 32 quiet cores with TLS, three for each store, at `--scale 0.25 --rate 4`. That was an overload even before the strike, so only the costs mean anything. The first run's host also withheld 49 core-seconds, and the others' under 3.

| | The old leader's µs a commit | The new one's, by the second | Its C2; its traps |
|---|---|---|---|
| Nothing | 20 | 143; 50; 38; 36; 23 | 4.3; 90 |
| **The shadow,** twice | 18 and 19 | 38; 22; 23; 18; 16 and 32; 19; 19; 20; 16 | 1.9; 52 and 1.9; 71 |
| And no uncommon traps | **23** | 34; 29; 23; 24; 24 | 2.0; 14 |
| And the JVM's usual inlining | 19 | 35; 25; 22; 20; 18 | 3.9; 63 |
| And both | 23 | 23; 21; 25; 23; 21 | 2.6; 13 |

We repeated that in turn with four cores for each store and `--rate 2.8`, or 41,000 ordinary commits a second. The host withheld 52 to 290 core-seconds in each run of 90 s, and one more run without a shadow timed out. None had a violation.

| | Thousand ordinary commits in the three seconds from the strike | The new leader's µs a commit in those | Its C2 | Failed calls in the whole run |
|---|---|---|---|---|
| Nothing | 3; 11; 14 | 163; 58; 41 | 5.8 | 110,717 |
| | 3; 17; 19 | 107; 38; 32 | 5.8 | 1,336 |
| The shadow | 7; 31; 33 | 63; 19; 23 | 2.5 | 15,546 |
| | 8; 37; 38 | 52; 19; 19 | 2.7 | 26,310 |
| | 15; 41; 42 | 27; 17; 18 | 3.3 | 1,987 |

So a new leader is as quick as the old one from its second second. **Yet no run was normal after 2 s, or after 7.** The old leader's thread was 70 to 82% busy, at 17 to 21 µs a commit, and its lane for shortcuts 56 to 93%.
Four of the five runs were failing calls before the strike. What stands in the way is now slack, and not cold code. These runs write each object almost three times as often as the port does, and have no network delay, so their batches are small.

## The choice

The shadow alone.

- **Forbidding traps costs a fifth for ever,** on the thread that is the limit, and gains a part of one second.
- **The cache does add to the shadow,** above all in gateways. But it fits one build of one JDK, and must be trained under load and through a failover. Neither the archive nor the image is built by the JDK that runs it, so every operator would have to do that at each upgrade. An operator who wants it can use the script.
- The toy that a server runs at its start stays. It serves gateways, quiet clusters and a restart of all stores, which no shadow does. Without it a restart was no quicker.

**It costs** a follower about 30% of a core while it is cold, which at the port's load is about a minute and a half, and by our estimate 3% after that. The leader copies at most a tenth of its messages meanwhile.

## In a rolling restart

The last store to stop must hand over to one that has restarted. In a run on one machine it chose the one that had listened for 11 s, and not the one with 25. Among equally fit followers, a leader now passes over one that has run for under 90 s, and for 10 s less than another.
That may cost one more handover, to a warm store. With several groups it may give one store most of the leads until the planner spreads them. **We have not measured the gain,** which we infer from the tables above. `BestLeaderTest` has the story.

On 46 machines, at full `peak`, an earlier rolling restart was played to its last stop but left no report. These are from its drivers' logs, in which 1,000 to 4,000 calls failed in each 5 s without any fault.

| Stopped | Thousand commits a second, by 5 s | Failed calls, about |
|---|---|---|
| The leader. Its successor's host withheld 2 to 3 of 6 cores | 54; 38; 40; 55; 71; 63 | 185,000 |
| A follower | 59; 59; 60; 60 | No more than before |
| The leader. Its successor had run for 45 s, on a fair host | 53; 61; 63; 61 | 12,000 |
| A gateway | 61; 59; 61 | No more than before |

In the third row the new leader's thread ran or awaited a core for 85 to 95% of the next 15 s, and its lane, with the hot entries' turns, for as much from the eighth second on.

## What is left

- About 60 units are still thrown away at a takeover. Half are in the mesh, Netty and the JDK, which the shadow does not reach.
- Gateways and clients have no shadow. A gateway throws away 30 units, and a client 40 to 65, for about 0.5 and 1 core-seconds of compiling.
- A follower that has been under load for less than a minute is only partly ready.
- We have not waited for hours, to see whether the JVM keeps the code. The plays every 20 s should see to that.

## The start of a server

A store with 2 million objects listened after 2.4 to 3.7 s. Of that, the launcher's JVM took 0.5 s, touching a heap of 6 GB 0.4, and picocli's model of all 35 subcommands 0.6. Only the named subcommand is now described, which every command gains by.
In the only quiet pair of runs it listened after 2.3 s, against 3.0. The rest is loading classes and reading the log. An earlier study found half a second in a cache of classes, which needs a place that only the server can write.

## The warm leader

At the port's load its thread took 12 µs a commit on real machines, of which deciding and applying bundled commits are a third. We changed three things, and have only the profiles for their sizes.

| Change | The part of the thread that it took before |
|---|---|
| Naming a hot object no longer waits for the objects' thread | 16% |
| A key that the recent writes do not have is not searched for among the pending ones | 2.5% |
| An owner's varint of nine bytes is read in one load | 1.9% |

**That third cannot be halved by tuning.** Its largest piece, 6%, is the look-up that proves a deleted key present, and nothing else has over 2%. Dropping that would put deletes of absent keys into feeds and histories.
Parsing and that look-up could move to another thread, for at most a tenth. But on those machines a hop between threads costs about a millisecond.
