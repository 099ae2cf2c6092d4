# Telling a starved leader from a busy one

**Status: current.** It replaces the means of [best-leader](best-leader.md). [quickest-host](quickest-host.md) adds a measure for short slices.

## The problem

In all three runs of 0.5.0 on 46 machines the cluster moved the lead, and one move failed 8,600 calls. Each time the leader's mean round trips were 11.5 to 13.7 ms, and its followers' 5.1 to 5.8.
That leader's host withheld 0.04 of 6 cores, and the prototype's handoff was only 7% longer on it. Yet a leader that was stopped for half of the time stayed for 10 to 30 s.

One number had to show three things: a long network path, a host that withholds cores, and the queues of a busy server, which should not count. A mean adds them all up.
By reading we found one more bias. A ping was stamped early in the control loop's tick and sent after it, so both round trips included the rest of that tick, which is longest on the directory's leader.

## The choice

There are now two measures, which rise less with the load.

- **The path** is the lower quartile of 16 pings, sent at the end of the tick, plus the usual waking time of an idle thread. The rule that uses it is unchanged.
- **The stalls** are counted by a thread that has no other work. It asks to be woken every 20 ms, and misses a sample if it is over 3 ms late. A host that stops it for half of the time, in slices of 5 to 45 ms, makes it miss 44%.

Each ping tells the part that was missed. Stores add up by how much a leader's exceeds 28%, or twice its best follower's if that is more, and rest the leader once that comes to 0.2 s.
That cumulative sum is the quickest test for a given rate of false alarms. These are from [stalls.py](stalling-leaders/stalls.py), with followers that never stall, which is the worst case.

| The leader loses | It is found after |
|---|---|
| 50% | 1.4 s at the median, 2.2 s in nine of ten cases, and 3.4 s in 99 of 100 |
| 40% | 2.4 s at the median |
| 30% | 19 s at the median |
| 25% | 2 to 12 minutes |
| 20%; 15%; 10% | not in four hours |

On real processes, in one run of `peak --scale 0.02 --fault stutter-leader`, all calls were normal 2 s after the strike.

On the eight minutes that we have of six real hosts, three would never have lost the lead, though they withheld up to 35% in a second. The others would have, in spells of 35 to 48%, in which the header cannot keep up.

| Option | Why not |
|---|---|
| The stolen time that the host reports | It misses a throttled container and a stopped process, and not every host reports it |
| The lateness of the control loop or the replica's | Both grow with their own work |
| A threshold on the last two seconds | By our estimate it is as quick, and moves a leader that loses a fifth several times an hour |
| A quartile alone | `BestLeaderTest` then kept a leader whose threads all wake up to 3 ms late. Hence the waking time |

## What went wrong on the way

The first version rested one of two starved leaders, and gave its group to a third server that then turned slow and could no longer be compared with anybody. `SlowLeaderTest` caught it.
Views wait for the slowest group, so a leader is now rested only if it is also worse than every other leader.

**The quartile was not enough.** In the next run on 46 machines the lead moved again, for 10.0 ms against 4.5, from a store that lost 13% of its time to one that lost 8%. A leader at its limit delays even its quickest pings.
So while a group logs or copies over 640 KB a second, 8 ms are added to the stores that might take over. A store that sends everything 10 ms late is still left.
In the two runs after that, nothing moved under load, on hosts that withheld up to a fifth of the time. One move came before the load, for 10.0 ms against 4.6: the leader had been serving copies to twenty gateways for 48 s, and had logged nothing. Its host was also withholding a third. Copies now count as work too, which we have not run there.

Three stores that all lost half of their time moved the lead in the simulation, as a leader's latest reports were compared with its followers' averages, which lag. Its own average must now be clearly worse too, and a store that stalls is not judged by its round trips.

## When all hosts are bad

On a machine that withheld a third of its time from all three stores, the leads moved every 4 to 35 s. A follower's figure covered 1.6 s, so one of them nearly always had a good moment. And a leader counted as calm while it was no worse than the others, so the guard against a second move did nothing.

| Change | What it gains in `StarvedClusterTest` |
|---|---|
| A follower is expected to do as in its last half minute, if that was worse than its last seconds | With losses of 0 to 65%, drawn anew every 3 s, one group made 17 moves in five minutes, and three made 42. With this and the next change only the first spell costs a move |
| Each move multiplies the evidence for the next by 8, up to 64, until the store has been calm for 10 s | Where each new leader is starved after 6 s, every round cost a move. Six rounds now cost at most two |
| Stalls move nothing while no group has work | An idle cluster keeps its layout |

Work was at first 48 bytes between two announcements, in 8 of the last 32, as three idle groups log up to 40. But five real groups with a commit now and then reached 16 of 32, and `LeaderKilledTest` failed again: with a store at rest it finds no group that has a server to itself. In 50,000 announcements of such tests, at most 1 of 32 had over 256 bytes, which became the limit. But [a slower writer stayed below it](../../bugs/a-starved-store-keeps-its-lead-under-light-load.md), so work is now 48 bytes in 20 of the last 32.

The first two were not measured apart in the story with spells. The same runs showed that [the status disagreed with the planner](../../bugs/a-cluster-never-settles-while-a-store-rests.md).

## What it does not do

- A busy leader whose round trips are only two or three times its followers' keeps the lead until the load falls.
- A follower that stalls keeps its replica, and only stands last in elections. Such a follower does not show in the p99, its host usually recovers within a minute, and a move copies the whole group.
- Stalls that come of the load, as under a quota, cost one handover in ten minutes.
- Until all servers run 0.6.0, none tells of its stalls.
