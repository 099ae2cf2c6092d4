# Racing a late holder

**Status: replaced.** Races were deleted: see [deleting-on-the-servers](deleting-on-the-servers.md). The code is in commit `1817023`. [late-holders](late-holders.md) has today's rule.

## The problem

`peak --scale 0.25` met its target in short runs and missed it tenfold in a long one, and we did not know why. We suspected checkpoints or the collector's old generation.

**It was neither.** In a run of four minutes (header p99 2,023 ms) the latency followed what the host withheld, 1% to 25% of the processor, from the first minute on. No pause of a JVM
in the measured time was over 18 ms. So the question was why a slower machine costs the hot header seconds, when it costs the rest tens of milliseconds.

We stamped each step of its handoff with the machine's clock. These are two runs of the same code and settings, minutes apart, on a machine that ran nothing else. In the second, its host was busy.

| Step, mean ms (p99) | Quiet host | Busy host |
|---|---|---|
| Grant, until the lane has the view | 0.25 | 2.25 |
| To the process | 0.41 (4.8) | 2.36 (22.7) |
| The body, and waking its thread | 0.08 | 0.11 |
| Back to the leader | 0.44 | 3.08 |
| Until applied | 1.56 | 3.46 |
| **All: mean / median / p99** | **2.7 / 2.3 / 10** | **11.3 / 7.7 / 58** |
| The header's visible p99 | 42 | never |

The header is wanted every 10 ms. The median would have been enough, but a queue grows or drains by the mean, and the slow turns add half as much again.
The leader waited out a lease for each, which is at least 10 ms and two usual turns.

## Options

| Option | Result |
|---|---|
| Fewer threads: 2 for stores and 2 for lanes, in place of 8 and 4 | Servers' cores 10.7 to 9.6, handoff 2.7 to 3.0 ms. On a starved machine, with one of each and three loops for the clients, 40 to 27 ms. Left as a setting: one thread is a ceiling |
| At most one batch every 2.5 ms, unless a turn is waited for ([the patch](racing-turns/pacing.patch)) | Servers' cores 10.7 to 8.7, confirmation p50 5.4 to 6.7 ms, handoff the same. Not kept: on a busy host rounds take longer than that anyway, and we expect a few writers in a closed loop to pay for it in full |
| Fewer threads in the drivers too, with both of those | Handoff 4.3 ms. Worse |
| Fold a copy's tail off the client's loop ([cost-of-a-commit](cost-of-a-commit.md)) | "To the process" fell from 0.41 (4.8) to 0.21 (1.3) ms, between two runs on different machines. Kept |
| **Race the late holder** | Below. Kept |

Each row is one run.

## Races

When the holder at the head of a queue is late, the leader grants the next turn too, and takes whichever attempt comes first. That is safe, as turns are only advice. *Late* is one and a half
times the median turn, and no less than twice what the holder itself expects to need. The loser queues again at its old rank with twice the lease, so a slow process soon gets a turn that nobody races.

A shorter lease alone is not the same. If the late holder won, the queue would wait for the loser's doomed attempt. If it lost, its own attempt would enter the log and cost the next holder a round.
So the winner ends the loser's claim at once, and the loser's attempt is denied without being validated in the log.

Each race wastes a run of a body, and `storm` may waste only 0.2 a commit beyond its first. So six turns earn one race. In `peak` the other hot classes' turns earn plenty.

The next two tables are of the first version, which [raced too soon](#what-was-wrong-at-first).

**In the simulation**, 30 writers on one object for 10 s, with a part of all messages delayed by up to 60 ms:

| Delayed | Commits, no races | With races | With no limit on them | Runs a commit, in that order |
|---|---|---|---|---|
| 0 | 3,104 | 3,104 | 3,104 | 2.00; 2.00; 2.00 |
| 2% | 2,715 | 2,900 | 2,926 | 2.02; 2.04; 2.03 |
| 5% | 2,255 | 2,575 | 2,571 | 2.05; 2.10; 2.10 |
| 15% | 1,334 | 1,597 | 1,681 | 2.16; 2.24; 2.30 |

**In `peak --scale 0.25`**, races were switched on and off every 2 s within each run of 20 s, since machines differ more than the code does. The time is from one header commit to the next while two more were queued.
A delay was made by holding every packet back in its sender.

| Cores | Added delay, each way | Handoff without: mean (p99) | With races | Handoffs counted | Header's visible p99, whole run |
|---|---|---|---|---|---|
| 32 | none | 2.5 (6.8) | 2.9 (7.1) | 64 | 28 |
| 22 | none | 9.9 (48) | 5.6 (21) | 474 | 745 |
| 18 | none | 16.3 (95) | 15.4 (59) | 1,132 | never |
| 32 | 0.6 ms | 5.4 (14.5) | 5.1 (10.5) | 361 | 53 |
| 26 | 0.6 ms | 7.4 (31) | 6.4 (16) | 725 | 305 |
| 32 | 0.9 ms | 7.3 (19.5) | 6.7 (13) | 847 | 182 |

We had reckoned on 40%, from independent delays. It is mostly 5 to 15%, and the 44% is probably luck in which spells were slow. Stalls come together: when the machine is short of processor, the next holder is late too.
**So races cut the tail of the handoff by a third to a half, and do not rescue a starved machine.**

The last three rows also show what the network must do. From a process to its lane took a mean of 0.85, 1.0 and 1.2 ms in them. So a steady round trip of 1.7 ms met the target, and one of 2.4 did not. They are single short runs, with races on for half the time.

**A false alarm.** Two of the delayed runs left a few transactions waiting until their deadline. The code that made the delay dropped a message now and then, which no real link does. With that mended, two runs left none.

## What was wrong at first

**It raced slow bodies half way through.** The least wait was a quarter of the lease, which is half of what the holder expects to need. We had reckoned that doubling the lease would soon mend that. It does for 100 ms, at two more runs,
but a body of 3 s ran out of its deadline. `NobodyStarvesTest` said so, once the whole suite was run: we had run only the tests with "turn" or "storm" in their names. Now only the lease's fixed slack is cut.

**A loser could make the next loser.** It comes back as the oldest. If it then raced a late holder, its older turn shut that holder's attempt out, which is a fresh start and no race. Now nobody is raced by an older ticket.

## Across machines

`storm`, with three servers of 4 cores and all 400 writers on one machine of 8, over a tunnel in user space. First the code without races and the first version took turns, 15 s each. The writers' host withheld half their processor time.

| | Commits a second | Attempts a commit | Jain |
|---|---|---|---|
| Before (`edf5674`) | 78; 89; 72 | 2.04; 2.02; 2.04 | 0.99; 0.98; 0.97 |
| First version (`111fa33`) | 66; 75; 61 | 2.20; 2.20; 2.15 | 0.96; 0.98; 0.96 |

That is **15% worse**, with every race that is allowed being run. It made us look for the second mistake above. Then we changed the rule every 5 s within runs of two minutes.

| Commits a second | No races | First version | No race by an older ticket | An older ticket races, but shuts nobody out |
|---|---|---|---|---|
| Writers on a host with time to spare | 178 | 175 | 177 | 175 |
| Writers' host withholds a third; the last two columns also cut only the slack | 144 | 151 | **153** | 153 |

We took the third: the fourth lets the oldest lose again. The host was never again as starved as in the first runs, so **we have not shown that the mended rule cures that loss**, nor that races caused it, as the two versions differ in more.
