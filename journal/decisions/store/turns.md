# Turns: what happens to a transaction that loses

**Status: partly replaced.** Turns remain, with the rules of [passing-turns](passing-turns.md) and [slow-holders](slow-holders.md). Polling and `Rouse` were deleted ([deleting-on-the-servers](deleting-on-the-servers.md)).

With 400 writers on one object, the peers are fast or fair, never both. Hawser's losers queue at the leader, oldest first, and rerun
once on a view that is fresh enough to win. This entry compares that with the usual ways, and follows one handoff.

Unless the text says otherwise, times are from idle virtual machines with 32 cores (AMD EPYC). One such machine can be twice as fast as the next, so
each comparison was made on one. **The runs are short**: 10 s of warm-up, and then what the tables say.

## Against the targets, and PostgreSQL

Three rounds on one machine within eight minutes, with default settings, and PostgreSQL between the second and the third. No run had a violation or an unfinished transaction.

| | Measured | Three runs | Target | Before, on another machine |
|---|---|---|---|---|
| `storm`, commits a second | 15 s | 1,027, 959, 983 | above the best peer | 463, 440, 439 |
| `storm --writers 1` | 8 s | 859, 740, 866 | | 585, 449, 527 |
| the first as a share of the second | | 120%, 130%, 113% | 80% | 79%, 98%, 83% |
| Jain's index | | 0.9998, 1.0, 0.9999 | 0.99 | 0.998 |
| longest wait, in rounds of 400 commits | | 1.4, 1.4, 1.3 | 3 | 1.2, 1.1, 1.3 |
| attempts per commit | | 2.0 | 2.2 | 2.0 |
| `schedule`, commits a second | 15 s | 24,380, 26,645, 26,827 | 10,000 | 14,979, 15,949, 15,084 |
| its p99, ms | | 36, 36, 36 | 100 | 89, 87, 104 |
| its longest wait, ms | | 66, 143, 108 | | 380, 643, 1,118 |
| its attempts per commit | | 1.0 | 1.1 | 1.0 |

| 400 writers, on that machine | Commits a second | Jain | Writers with none | Longest wait |
|---|---|---|---|---|
| PostgreSQL, backoff, 8 s | 768, 797, 780 | 0.47 to 0.48 | 24 to 35 | the whole run |
| PostgreSQL, `FOR UPDATE`, 8 s | 381 | 0.91 | 0 | 8.7 s |
| Hawser | 959 to 1,027 | 0.9998 and more | 0 | 0.6 s |

PostgreSQL pays as we do: `fsync` was on in all three servers, commits waited for one of two standbys, and the disk counted about 1,800 flushes a second.
Ignite and etcd were not run again. Earlier that day, on a busier machine, their best modes did 225 and 166 beside PostgreSQL's 470.

**The lead over PostgreSQL is a fifth to a third, and is bought with idle cores.** Threads [poll](polling.md) while writers queue, so the servers used 7.7 cores, against 2.4 for one writer. That is also why
400 writers beat one, for whom nothing polls. On another machine one writer did 1,077, 400 did 1,060 and PostgreSQL 755. Where no core is idle, expect the rate without polling, which was 60% of the rate with it.

## Three ways, from 1 to 1,000 writers

[`turns/retry-and-backoff.patch`](turns/retry-and-backoff.patch) adds the other two. *Retry* reruns at once. *Backoff* first waits a random
part of 2 ms, which doubles with each loss up to 1 s, as in the peers' driver. Both get a fresh frame before the rerun: on the
beat's stale view they would hardly ever win. Neither gets polling or shortcuts, as no leader knows that they wait.

![Rate, fairness, attempts, longest wait, handoff and failures on one machine, against the number of writers](turns/curves.svg)

| 400 writers | Commits a second | Jain | Attempts per commit | Gave up at the deadline |
|---|---|---|---|---|
| Turns | 983 | 0.9999 | 2.0 | 0 |
| Backoff | 612 | 0.39 | 5.0 | 223 |
| Retry | 100 | 0.22 | 395 | 288 |

Each point is one run of 10 s with the machine to itself ([`sweep.sh`](turns/sweep.sh), [`plot.py`](turns/plot.py)); those of turns at 1 and 400 are the medians of the table above. Turns ran on one machine and the
other two on a second. With one writer the three are the same code, and their 784 to 936 show the noise.

Turns cost two attempts however many write, and nobody gives up. Backoff starves some to their deadline with only 10 writers. Retry's waste grows with the crowd.
Turns fall to 706 a second with 1,000 writers, probably because each commit is also sent to all of them.

### Across a real network

![The same on separate machines](turns/across-machines.svg)

These runs are **from before polling and shortcuts**. Turns held 270 to 300 commits a second from 1 to 400 writers, a handoff of 3.7 ms against one writer's cycle of 3.6. Backoff
was faster there, 390 with 400 writers, by letting a few win again and again: its Jain's index was 0.03. [hot-handoff](hot-handoff.md) follows a handoff across machines.

## One handoff, against its floor

On one machine the floor is the disk: of three replicas that sync at once, the second is done after about 290 µs. I stamped the monotonic clock in all processes.
These are medians in µs since the last commit was applied, over 6 s. The first column is from another machine of about the same speed, where one writer did 1,052 a second.

| Until | 400 writers, before | 400 writers, now | One writer, now |
|---|---|---|---|
| the lane has the turn, or the verdict | 194 | 15 | 90 |
| the frame is written | 288 | 27 | |
| the process has applied it | 474 | 165 | 151 |
| the body starts | 537 | 211 | 206 |
| the attempt is sent | 665 | 285 | 258 |
| the lane has it | 819 | 341 | 297 |
| the leader has it | 1,043 | 364 | 358 |
| it is replicated and applied | 1,951 | 827 | 853 |
| of that last step, the disk alone | about 320 | about 370 | about 270 |

The disk is now over two fifths of a handoff. [polling](polling.md) tells where the rest went. Shortcuts add little on one machine: 1,060 a second with them, and 1,009 without.
They do spare the leader each winner's next, doomed attempt: the body still runs twice, but is sent once.

Running the next body before the last write is durable would hide the disk, but would show a value that may yet be lost.

## `schedule` is bound by its watchers

Nothing conflicts in it. Every commit is applied to 400 copies, and a closed loop speeds up until the threads that do so are saturated. The driver has 16 of them, each for 25 processes.

Its longest waits had grown to 0.6 s and more. I suspected the collector, checkpoints and TCP. In a run with such a wait, no collector paused for 25 ms, and no
task of a replica, gateway or client took 40 ms. A larger receive buffer and another congestion control changed nothing, though I tried those only after the cure. What did matter was the load on the shared threads, one run of 20 s each:

| | Commits a second | p99, ms | Longest wait, ms |
|---|---|---|---|
| 8 threads | 12,350 | 348 | 1,491 |
| 16 threads | 20,650 | 78 | 614 |
| *On a second machine, whose host was busy:* 16 threads | 22,562 | 64 | 789 |
| and tails of 64 KB | 22,415 | 41 | 230 |
| of 128 KB | 25,477 | 34 | 206 |
| of 256 KB | 24,028 | 45 | 186 |
| of 128 KB, and a thread for each process | 23,083 | 34 | 69 |

So a process waited behind the other 24 on a saturated thread. Nothing slows the writers on the other threads down to its pace, so I take it that the slowest thread collects a backlog; I did not catch one in the act.
Three quarters of those threads' time went to folding a copy's tail into its pages. A tail was at most a quarter of the pages, so this small share was rewritten whole
many times a second. A small share's tail may now be twice its pages, up to 128 KB. That is also the most memory that it adds to a copy.

## Quiet groups cost a second round

A process sees its commit once *all* its groups have closed that time, and the lane used to ask the quiet ones after the verdict. Asking them along with
the attempt cannot work, as nobody knows the time yet, and asking for one ahead would pull the cluster's clock forward with every commit. So the
attempt's leader asks them, as it stamps the batch (`Rouse`), and only if the lane has nothing else in flight. The gap from durable to visible fell from
1.26 and 1.67 ms, in two runs with this switched off, to 0.52 to 0.54 ms. The extra batches share the disk with the commit, which may cost its durability 0.1 ms.

## Appends across groups went one at a time

In the simulation, 30 processes each changed an object of their own and one shared collection in another group, for half a second:

| | Commits | Attempts each | Longest wait |
|---|---|---|---|
| Add to a bounded counter | 2,206 | 1.0 | 8 ms |
| Append to a queue or a list | 127 | 2.0 | 186 ms |
| The same, with the last voter | 1,627 | 1.0 | 12 ms |

Adds share a mark, but appends cannot, as their order shows. I first meant to share it among appends of one batch, which are surely concurrent. That is
wrong. A and B are prepared together; A is confirmed, at a high time from a partner's clock; C then starts, and commits in a third group just ahead of B's late
part there. B gets a lower time than A, so the queue says B before A, while A came before C and C before B.

Instead the queue's group votes last. With all the other votes in hand it decides alone, as for an attempt on one group, and needs no mark. The price is that
such a commit is durable after two rounds and not one, contended or not. Only one group can vote last, so a transaction that appends to hot queues in *two* groups
still takes turns at the second.

A blind writer's turn also used to claim a read of the key that it lost on. That holds off the other appenders, who then ask for turns too, so I kept it only for adds.

## Nobody starves

`NobodyStarvesTest`, `TroubledStormTest` and `CommutingAcrossSharesTest` tell these stories in virtual time. A round of the crowd took 50 to 120 ms.

| Story | What happened |
|---|---|
| A writer 100 ms away | Commits at its second attempt, within 615 ms |
| A body of 3 s | Commits at its second attempt, after 6.1 s |
| Hot objects in three groups at once | 74 commits, beside 74 to 76 for each writer of one |
| A scan of three shares that thinks for 200 ms | Commits at its second attempt |
| 50 in flight in one process | 98 commits, beside 98 or 99 for each of the others |
| The holder dies or stalls | The others lose one lease |
| Many die while they queue | A lease each, until their silence is noticed after 1.5 s |
| The leader loses power | Still 2.0 attempts per commit, and the longest wait 531 ms |
| A bystander in the same share | Never reruns; 499 commits, beside 605 for a writer alone |

Fairness is by turns and not by time. A slow writer's turn takes as long as it needs, so each of those 3 s is also a wait of 3 s for everybody else on that object,
and four such writers in one queue would take the others past their deadline of 10 s.

## A third client

A Python client of 235 lines was written from the wire format's page alone. It kept the data right, but it was not fair. A hundred of them rewrote one key for 20 s, and no count was wrong. These are the fewest and the most commits of a writer in each run:

| Client | 0.5.0, on one core with its server | 0.6.0 before its release, with three servers on four cores of a busy machine |
|---|---|---|
| Asks for a turn of 50 ms after a denial | 2–184, 2–289, 3–136, 0–153, 3–140 | 6–272, 4–152 |
| The same with turns of 1 s | 0–203, 4–62 | |
| Also asks first on keys on which it has lost, with turns of 200 ms | 10–12, 10–13 | 11–89, 11–36 |
| TypeScript's, as the control | 29–30, 39–41 | |

In the runs of 0.6.0, asking first made 1,228 and 1,186 commits in all, against 5,583 and 4,320. The two rows differ in the turns' length too. The starving has not been traced. Our clients ask first once `HotKey` has named a key, so the promise that no process starves rests on that habit, which [the wire format](../../../docs/wire-format.md#turns) now states. The gateway could take the duty over by queueing each loser and keeping its place, which has not been built.
