# New leaders, and starved followers

**Status: partly replaced.** [A shadow](shadow-leaders.md) now does what the rehearsal was to do.

## A change of leader cost seven seconds

On 46 machines a planned handover at full `peak` took 12 ms, and the next seconds made 17, 46, 39 and 67 thousand commits of the 60 offered. The p99 was about a second or more for six seconds.
In those seconds the new leader's machine went from 10% of user time to 57%, and then to 24%. That is some eight core-seconds which leading does not need.

[takeover.py](new-leaders/takeover.py) shows on one machine that they are the compilers'. With one core for each store it gives the same seven seconds. We found three causes there, and [two more](#a-backlog-kept-itself-alive) on 46 machines. **The goal, normal within 2 s, is not met.**

1. **The warm-up only loads the code.** Its toy makes 500 commits on two groups, and the best compiler wants thousands of calls.
2. **Compiled code is thrown away at its first new case.** That strikes the gateways and the drivers too, whose compilers take one or two cores in all for some seconds.
3. **Lanes repeated what merely waited.** After 0.3 s a lane sent each unanswered attempt again, unless votes had lately been slow. At a change of leader they have not, and a repeat takes the leader's slow path. This one was found by reading.

## What we tried

The first two are in [rehearsal.patch](new-leaders/rehearsal.patch), which applies to `96ddfe8e` and has since got sixty plays. Only the third is in the product, and its gain by itself has not been shown.

- **A follower rehearses** (`Understudy`). The first time that it follows 2,000 commits a second, it runs the toy twenty times, with a sole group: 90,000 commits, with bundles, bursts, conflicts, turns and a handover.
  Doing so at each start would slow a restart, and cost every small cluster and test. A leader, a gateway, and a heap of under 900 MB never do it.
- **No uncommon traps** (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`), so that compiled code is kept.
- **A lane repeats a bundled attempt only when a later one has been answered, or it is the last in line** (`Bundler`). A lost tail of attempts is thus mended a tick later than before.

## What they gain

These are two runs each, in turn, on 32 quiet cores, with three for each store: `--scale 0.03 --rate 16 --writers 4 --gateways 4`, or 28,000 commits a second. The leader is frozen.

| | Seconds with a p99 over 100 ms | Failed calls | The new leader's best compiler in 4 s, core-seconds | The old leader's thread |
|---|---|---|---|---|
| Before | 4; 6 | 0; 12,257 | 3.9; 4.3 | 34%; 34% |
| Fewer repeats, and the rehearsal | 4; 6 | 1,264; 203 | 3.4; 3.9 | 35%; 36% |
| And no uncommon traps | 4; 3 | 0; 0 | 1.6; 1.8 | 38%; 33% |

So **the rehearsal gains nothing without the flags,** though lighter runs had promised much. With them it gains a second or two. But in `moves`, on eight cores of a busy machine and after 18 s of warm-up,
the flags took the servers from 48, 42 and 42 µs a commit to 72, 54 and 48, and the rate from 67, 75 and 74 thousand to 54, 67 and 77. We did not want to pay that in every minute.

Even with little left to compile, the new leader's thread was about 90% busy at 40,000 commits a second, where it usually takes 35% for 28,000. We suspect that a backlog's old snapshots send many attempts down the slow path.
These runs write each object 16 times as often as the port does, so they overstate that.

These are single runs on 12 cores of a busy machine, at the lowest priority, with 7,000 commits a second and a frozen leader. The first second includes half a second of election.

| | The new leader's best compiler in 4 s, core-seconds | p99 by the second, ms | p99 before |
|---|---|---|---|
| The stores share all cores | | | |
| Before, at 9,500 a second | 3.3 | 1,491; 1,049; 729; 172; 45 | 35 |
| Repeats and rehearsal, at 9,500, with a toy without bursts | 1.6 | 729; 98; 35 | 35 |
| Each store has one core | | | |
| Before | 2.1, and for 3 s more | 3,490; 3,441; 2,785; 2,089; 1,835; 1,171; 442; 28 | 30 |
| Fewer repeats alone, on a much busier machine | 1.9, and for 3 s more | 2,507, and still 1,606 after seven | 40 |
| Repeats and rehearsal, while the machine grew busy | 1.7, and for 3 s more | 2,441; 1,901; 1,516; 1,229; 889; 313; 49 | 53 |
| And no uncommon traps | 1.5 | 1,769; 1,475; 897; 397; 39 | 58 |

## A backlog kept itself alive

We then froze the leader at full `peak` on 46 machines. These are single runs on the same machines, and none had a violation.

| | Thousand commits by the second | Ordinary calls normal after | `hotEntry`'s worst median in a second | Failed: the header; all others |
|---|---|---|---|---|
| `96ddfe8e` | 7; 27; 44; 64; 75; 81; 88; 74; 74; 60 | 9 s | 2.4 s | 205; 2 |
| Fewer repeats, twenty plays and the flags | 17; 45; 60; 59; 56; 61; 64; 71; 76; 65 | 12 s | 3.1 s | 877; 16,862 |
| Sixty plays, and the two changes below | 17; 47; 66; 81; 87; 58; 61 | 6 s | 0.5 s | 62; 0 |

The last two also had the changes to shortcuts and handshakes that are described further down. In both, the new leader had led while the data was loaded.

The second run's leader was up to speed in two seconds, and then had nothing to spare for five. Its stages, and a profile of an earlier leader, showed why.

- **An eighth of a backlog's attempts are stale, and each loser took a turn.** By the profile, a bundled commit takes the leader's thread about 3.5 µs, an attempt that goes alone 17, and a turn 43. A loser thus took 77 µs, and 7,000 of them a second took over half of the thread.
  So a backlog of half a second made just enough losers to stay. Now a lane grants such a loser's request at once, without asking the leader. It does so once, for a quick body whose first attempt has waited 0.1 s beside 128 others. Hot calls are not concerned, as they ask before or with their attempts.
- **Batches grew with the backlog,** to 1,700 attempts and about 25 ms, and each step of a turn waited for one. The header made 15 commits a second, and the entries half of theirs. A batch now takes at most 256 bundled attempts while half of the flights are free. Over a slow link they run short, and batches grow as before.

The two were not measured apart, nor on those machines without the rehearsal. The first costs a loser on a truly contended key one more run.

**Where the compilers are the limit, they show no clear gain.** These are three runs each, in turn, of `takeover.py` with two cores for each store and `--scale 0.04 --rate 10 --writers 30 --gateways 4`, or 24,000 commits a second. For two or three seconds the new leader's thread got only a quarter of a core.
The host withheld the most in the first pair.

| | Thousand commits in the first 5 s | The header's | Failed calls | Attempts for a commit |
|---|---|---|---|---|
| Before | 48; 32; 78 | 58; 19; 85 | 16,299; 53; 0 | 1.41; 1.36; 1.32 |
| After | 45; 55; 77 | 110; 94; 86 | **45,660**; 17; 0 | 1.43; 1.37; 1.46 |

**A wrong guess:** that the 64 bits by which a share's turns are known fill up, and send most attempts down the slow path. A look-up of the key follows them.

**The rehearsal lost, and is not in the product.** In both of its runs the header fell 4 to 6 s behind while the load rose and the followers rehearsed, and had not caught up at the strike. Without it the header stayed within 0.4 s.
Those leaders had not led the loading, and their hosts withheld more, so that proves nothing. But the rehearsal gains a second or two in a rare event, and may cost more at each start.

## A handoff in a long queue

The header's backlog seemed to drain at only 30 calls a second. Mostly cause and effect are the other way round: queues are long when the leader's host withholds cores. These are the seconds of the five-minute run in which the header was over 0.3 s behind.

| The leader's host withheld | Up to 2% | 3 to 9% | 10 to 17% | More |
|---|---|---|---|---|
| Seconds | 31 | 15 | 24 | 14 |
| The header's commits in each | 129 | 107 | 96 | 71 |

**So the header cannot keep up once the leader loses a tenth of its time.** In the first column it made about 120 in a queue of over 3 s, and 160 in one of under 1.5 s. We see two causes for that.

- A console opens a share once a minute, and its shortcut then lacks that. The grant had to wait for the main session, and the longer the queue, the more of its calls were such. Now a shortcut that lacks a share is replaced while its calls wait, at their ranks.
  [LongQueue.java](new-leaders/LongQueue.java) simulates a queue of 2.6 s. A handoff took 6.65, 6.69 and 6.65 ms, and takes 6.48, 6.47 and 6.49. Without any opens it takes 6.41. The real runs were too noisy to show that.
- Each waiting process probes its shortcut four times a second. That is up to 3,200 packets a second on the leader's machine. We have not changed or measured it.

In all of that run a turn's two stages at the leader took 6.7 ms, beside a floor of 5.8. The leader's profile has no part whose removal would save a handoff more than about 0.1 ms.

## When the lead should move

The hosts withheld cores for 20 to 50 s on end. So in the five-minute run the rule's 30 s moved the lead just as its host recovered. [patience.py](new-leaders/patience.py) replays those six hosts against a rough model of the header's queue, for every choice of three.
This is the part of the time in which the header is over 0.1 s behind.

| A handover costs | Moving after 2 s | 5 s | 10 s | 30 s | Never |
|---|---|---|---|---|---|
| 1 s | 9% | 11% | 13% | 25% | 31% |
| 3 s | 15% | 15% | 14% | 26% | 31% |
| 7 s | 24% | 21% | 17% | 26% | 31% |

We had expected that so dear a move should be rarer. It now comes after 10 s. A new leader still gets 30, because [8 s had moved the lead from one that was only cold](best-leader.md#on-real-machines). The model leaves that out, and has seen only eight minutes of six hosts.
No rule in it comes near the 1% that the target allows.

## After all stores restart

The 3.4 s before the first election seem to be TLS. A restarted store makes some 300 handshakes with twenty gateways, for which its two threads took 3.9 core-seconds, and a gateway reached it only 1.5 to 2 s after it listened. An election needs two connections in turn, and each of their steps went to the end of that queue.
At the first start of the same cluster, before the gateways, the election took 0.5 s. The threads now serve the hosts in rotation. **That has not been measured,** since on one machine all hosts are one.

## What is left

- After a rehearsal a takeover still threw away about a hundred methods, among them `Bundles.decide` and `Leader.handle`. The toy has other loops and meshes than a real server, and meets fewer cases. Its bursts were added for that.
- The rehearsal is felt. With one core for each store, the p99 of the seconds before the strike reached 160 and 280 ms, against 50 without it, though the machine was noisy. Both followers do it at the same time, and a store that joins at a peak does it then.
- The JVM may drop compiled code that has not run for long. We have not measured a takeover hours after the rehearsal.
- A new leader checks 400 tokens and makes 400 handshakes for the shortcuts, which takes it about three core-seconds.
- With several groups, a store that has lost an election by standing still gets the lead back 3 to 9 s later. That happened four times in two minutes of four ports.

## A follower whose host withholds its cores

In the same run some of the calls stalled for 150 to 500 ms, three times, when or just after a follower's host withheld a third to a half of its cores.
`FollowersFeedTest` now runs a follower in random slices for two seconds. **It does not reproduce those stalls,** but it showed two lesser faults.

| Pauses of up to, ms | Longest waits at its two gateways, ms | Now | Changes of source for each | Now |
|---|---|---|---|---|
| 8 | 58; 33 | 40; 22 | 8 | 2 |
| 15 | 32; 35 | 31; 27 | 8 | 2 |
| 60 | 38; 35 | 38; 35 | 8 | 2 |
| 300 | 38; 35 | 38; 35 | 2 | 2 |

- **A hub went back after half a second** to a follower that it had left, though it avoided a slightly late one for 30 s. It now prefers any other follower for ten seconds, which then feeds all hubs.
- **A feed that trickled was never silent,** and so was judged only once a tick. A step that is overdue by the leader's last answer now counts as silence, and a hub that doubts its follower asks the leader every 40 ms. The leader got no more questions in all.

One gateway of that run lost 0.57 of its 3 cores on average, as much as the worst follower did of 6, and the next lost 0.24. It may share that follower's host, and be the stall itself. Its figures by the second were not kept.
The fault is only in that story, since adding it to the random ones would change every seed.
