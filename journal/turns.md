# Turns: what happens to a transaction that loses

With 400 writers on one object, the peers are fast or fair, never both. Hawser's losers queue at the leader, oldest first, and rerun
once on a view that is fresh enough to win. This entry compares that with the usual ways, and follows one handoff.

Unless the text says otherwise, times are from an idle virtual machine with 32 cores (AMD EPYC), where an fdatasync took 0.14 ms. **The runs are short**,
as the tables say, so the JIT compiler is still at work in them. Repeats of one run differ by up to 30%.

## Three ways, from 1 to 1,000 writers

[`turns/retry-and-backoff.patch`](turns/retry-and-backoff.patch) adds the other two. *Retry* reruns at once. *Backoff* first waits a random
part of 2 ms, which doubles with each loss up to 1 s, as in the peers' driver. Both get a fresh frame before the rerun: on the
beat's stale view they would hardly ever win.

![Rate, fairness, attempts and longest wait, against the number of writers](turns/curves.svg)

| 400 writers | Commits a second | Jain | Attempts per commit | Gave up at the deadline |
|---|---|---|---|---|
| Turns | 134 | 0.999 | 2.0 | 0 |
| Backoff | 201 | 0.31 | 10.5 | 126 |
| Retry | 61 | 0.26 | 258 | 208 |

**Trust the fairness and the attempts here, and not the rates.** To save time I ran the three side by side, on 10 cores each and one disk, once, for 4 + 6 s,
with some other work on the machine. That was a mistake: one writer, for which the three are the same code, got 351, 370 and 529 a second. Straight afterwards, with the
machine to itself and for 8 + 8 s, the same build of turns gave 518 a second with 400 writers, and 502 with one. Jain's 0.85 at 1,000 writers is from a run
shorter than one round. To draw them properly, run [`sweep.sh`](turns/sweep.sh) for one mode after another, and then [`plot.py`](turns/plot.py).

What the curves do show: turns cost two attempts however many write, and nobody gives up. Backoff is the fastest of the three from 10 writers on, but already
with 10 it starves some to their deadline. Retry's waste grows with the crowd.

## Against v0.1.0

Old and new ran alternately, three times each. The new `storm` and `moves` figures are from before a holder's batch could overtake the one in flight.

| | Warm-up + measured | v0.1.0 | New | Target |
|---|---|---|---|---|
| `storm --writers 1`, commits a second | 5 + 4 s | 615, 538, 642 | 585, 449, 527 | |
| `storm`, commits a second | 8 + 8 s | 298, 361, 394 | 463, 440, 439 | |
| as a share of one writer's, pair by pair | | 48%, 67%, 61% | 79%, 98%, 83% | 80% |
| Jain's index | | 0.999, 0.997, 0.998 | 0.998, 0.998, 0.998 | 0.99 |
| longest wait, in rounds of 400 commits | | 1.3, 1.1, 1.1 | 1.2, 1.1, 1.3 | 3 |
| attempts per commit | | 2.0 | 2.0 | 2.2 |
| `moves --writers 1`, p50 to durable, ms | 5 + 4 s | 1.34, 1.96, 1.38 | 1.42, 1.50, 1.39 | 1.9 |
| p50 of the plain `transact`, ms | | 2.66, 3.70, 2.74 | 1.94, 2.04, 1.93 | |
| `schedule`, commits a second | 10 + 5 s | 13,958, 17,036, 16,842 | 14,979, 15,949, 15,084 | 10,000 |
| its p99, ms | | 108, 77, 54 | 89, 87, 104 | 100 |
| its longest wait, ms | | 315, 335, 133 | 380, 643, 1,118 | |
| its attempts per commit | | 1.0 | 1.0 | 1.1 |

The 80% is borderline. The medians give 84%, but part of that is a lower figure for one writer, which three runs cannot tell from noise.
Against the old median for one writer it is 72%. `schedule` is no better than it was: one run of three misses the p99, and its longest waits are worse,
for a reason that I have not found.

## Against PostgreSQL

On the same kind of machine and the same day, `OPTS=-Dseconds=8 peers/run.sh postgres load hot:backoff hot:lock`, once:

| 400 writers | Commits a second | Jain | Writers with none | Longest wait |
|---|---|---|---|---|
| PostgreSQL, backoff | 833 | 0.47 | 27 | the whole run |
| PostgreSQL, `FOR UPDATE` | 382 | 0.91 | 0 | 8.0 s |
| Hawser | 439 to 463, and later 518 | 0.998 | 0 | 1.2 s |

**The target of beating the best peer's rate is missed.** Backoff is fast because most writers sleep while a few win again and again, with no handoff at all.
In all these runs even one Hawser writer alone is slower than that, so the cure is a shorter commit, of which replication is 60%, and not another kind of queue.

## One handoff, against its floor

The floor is one writer's cycle, as a handoff takes the same steps: three round trips and an fsync. I stamped the monotonic clock at eight
points in all processes. These are medians in µs, from the last quarter of a run of 20 s (one writer) and of 30 s.

| Step | One writer | 400 writers |
|---|---|---|
| The leader has applied the batch, until the lane has the verdict or the turn | 142 | 205 |
| until the frame is written | 28 | 24 |
| until the process has applied it | 60 | 192 |
| until the body starts | 62 | 64 |
| until the attempt is sent | 53 | 195 |
| until the lane has it | 61 | 117 |
| until the leader has it | 127 | 132 |
| until it is replicated and applied | 781 | 888 |
| Sum | 1,314 | 1,817 |

I had guessed that the fan-out, 200 MB a second, was in the way. But over half of the gap is in the process, and much of that is the same
code doing the same work. The 400 writers live in 8 JVMs, so each JVM runs a commit's path an eighth as often, and it stays cold. With `--jvms 1`,
one run gave 613 commits a second, beside 585 for one writer. Another collector in the drivers gave 423 against 395, which is within the noise.
Real writers are each in a JVM of their own, and colder still, so the default stays.

Two faults of the leader's were found by reading. Each winner's next transaction loses at once, and that no must be logged. It lingered 2 ms for
a batch to ride in, but the timer outlived its batch, and 2 ms is also just under a handoff. Either way, a batch with only a no in it could start just
ahead of the holder's attempt. Now each batch cancels the timer, and such a no waits up to 10 ms. I did not measure these two apart.

Running the next body before the last write is durable would hide most of the 888 µs, but would show a value that may yet be lost.

## `schedule` is bound by its watchers

Nothing conflicts in it. Every commit is applied to 400 copies, which took 16 to 20 of the cores, two thirds of the clients' time in
`LiveShare.apply`. The stores' threads used about a tenth of what the clients' did. Its p99 depends on how warm the JVMs are: 198 ms after 5 s
of warm-up, and 60 and 104 ms in two runs after 10 s, all before the tree's keys were packed by prefix.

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
