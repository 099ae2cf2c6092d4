# Checking the promises a fifth time

Which of the [65 promises](../../../docs/promises.md) does the running system keep near the end of the fixes? [The first check](checking-the-promises.md) describes the method, and [verification](../../../docs/verification.md) has the result for each row.

Somebody who wrote none of the code checked `38acef50` and `0d25fe79`. [A shorter check](#again-on-later-code) followed on later code. The recorder and the judge were those of [the fourth check](checking-the-promises-4.md), unchanged, with some new scenarios.
Every server and client was a process of its own, on five cores. Two runs went at a time, for 13 minutes beside three light ones, and the cores were nearly saturated whenever that was measured. The audit and torture ran without other clusters. Every run is listed here.

**No new bug was found.** Known bugs still break these rows:

| Rows | What the clients saw | Run | Known as |
|---|---|---|---|
| 2, 4, 5, 8, 15, 24, 29 | A lone server came back from a snapshot. A confirmed commit was gone, and resolved as nothing written | `unwitnessed` 6101 | [A sole voter](../../bugs/a-sole-voter-answers-from-an-old-disk.md) |
| 4, 5, 9, 10, 39 | Two servers came back from snapshots, and a transaction read a value older than a confirmed one. The run had no final read | `old-voters` 1 | [Old copies](../../bugs/old-copies-start-a-stopped-group.md) |
| 10, 43 | In a split with leaping clocks, 25 later commits got earlier times | `split-drift` 6102 | [Views against real time](../../bugs/views-against-real-time.md) |
| 35, 40 | While a data group was down, an id from another process was refused, and an unused id did not resolve | `beside-a-lost-group` 6101 | [Adoption](../../bugs/adoption-needs-every-group.md), [resolve](../../bugs/resolve-needs-the-directory.md) |
| 40, 41 | One of three servers was down, a second restarted, and a call was refused | `second-restart` 6101 | [A restart beside a lost server](../../bugs/a-restart-beside-a-lost-server.md) |

## Runs that broke no row

These 54 runs made about 117,000 commits. Most loads had 20 to 60 s of faults, which is time for only a few.

| Commit | Scenarios and seeds |
|---|---|
| `38acef50` | With seed 6101: `everything`, `hot`, `rolling`, `mild`, `power`, `names`, `shared-ids`, `single-copies`, `balancer`, `large`, `five`, `backup`, `doubts`, `clocks`, `planned`, `orders`, `damage`, `full-heap`, `ordered`, `slow-network`, `leap-storm`, `stand-ins`, `given-up-deletes`, `forced-rival`, `forced-loss`, `forced-moves`, `gone-for-good`, `twins`, `swapped`, `sole-voter`, `late-witness`, `late-delete`, `repeated-delete`, `late-create`, `late-move`, `old-ids`, `outage-ids`, `lost-denial`, `stale-guard`, `wakeups`, `well-too-soon`, `closing`, `one-server`. With 6102: `strangers`, `slow-link`, `expiry`, `lone-leap` |
| `0d25fe79` | With 6101: `disks`, `directory-down`. With 6102: `rolling`. With 6103: `everything`, `shared-ids`, `late-witness`, `sole-voter` |

Two of them are new. `closing` closed 248 connections amid their commits, and no watcher was called afterwards. `one-server` has a lone store, which loses power.

## Faults that last for minutes

Earlier checks had none. Each of these runs, on `38acef50` with seed 6101, had two faults of about 330 s that began amid commits across groups. After each, an id that had been stored before it was used, and committed.

| Run | Faults | Result |
|---|---|---|
| `long-group` | With one replica, a store was frozen, and then another was cut off. A client was frozen each time | No row broken in 1,118 commits, of which watchers were told 11 late |
| `long-all` | All servers were frozen, and then all were down | The judge reported row 27, and nothing else in 706 commits |
| `long-one` | A gateway, a store and a client were frozen, and then cut off, while shares moved | The same, in 7,162 commits |

The judge reports row 27 whenever `newTransactionId` throws. Here it threw only from four minutes into an outage or a cut, until at most 6 s after the servers were started again, as [the guide](../../../docs/guide.md#unknown-outcomes) says. The row is about ids that were minted, on a healthy cluster, so this is not counted. The judge was not changed.

## Shares that carry their own checksums

The recorder judges only a dozen objects in each share. So a new client, `Sums`, moves up to 12,000 containers among four shares, keeps a checksum in each, and mirrors updates, lists, queues and counters across them. Sampled snapshots, their indexes and each watcher's own copy must add up, and each writer's count must equal its commits.
The runs aim at copies that come in pieces, interrupted downloads, forgotten deletes and moves. **All nine passed**, in 36,000 commits and 1,300 orders to move a share. How often a download was really resumed was not measured, and only one run read an object in doubt.

| Commit | Runs |
|---|---|
| `38acef50` | `sums` 6102 and 6103 (narrow links that break), `sums-doubts` 6101 and 6102 (one replica), `sums-huge` 6101 (commits of megabytes), `sums-hot` 6101 (a hot object), `sums-groups` 6102 (36 groups) |
| `0d25fe79` | `sums-races` 6101 and 6102 (four threads in each part, and 1,340 opens) |

In `sums-spoilt` 6101 the writers left checksums out on purpose. Both the snapshots and the watchers' copies showed that.

## Audit and torture

| On `0d25fe79` | Result |
|---|---|
| `audit --seed 6111 --duration 100s --typescript client/typescript --moves --backups --secure --storm 400` | The tester's time limit **ended it in its last phase**, so its record was judged with `audit --judge`. All that it exercised was kept, in 29,918 commits. Each of the 400 writers committed one to four times. The large share, old disks, lost groups and zones were not exercised |
| `torture --seed 6112 --duration 60s --changes --servers 6 --zones 3` | No violation in 4,028 commits |

## Runs without a verdict

| Run | Why |
|---|---|
| `leap-resolve` 6102, on `0d25fe79` | It kills a server 0.2 s after all have restarted. That server's group then stayed stopped, which fits [the known bug](../../bugs/a-restart-beside-a-lost-server.md) of row 41, and the script got no further |
| `sums-groups` 6101 | The heaps were too small for 80 groups. The servers said so, and started none |
| `two-replicas` and `four-replicas` 6101 | `init` refuses those numbers |

## Not checked

Rows 58, 63 and 65, and most of 59. `peak`, Spring, Kotlin and browsers. The known bugs that are not named above. Real losses of power, reordered packets, and anything that takes over six minutes.

The code of validation, moves, feeds, frames, views, ids, deletions and elections was also read for ways to break it. That gave one lead, which was not run: if stores are added during a split, each side may count a majority and warn nobody. The page on [real time](../../bugs/views-against-real-time.md) admits that for times, but views may then not hide it either, if a clock leaps too. Its developer has since run that in the simulation (`OrderOfTimesTest.norIfMoreStoresWereAddedOnOneSideThanThereWereBefore`). The times were out of order, and no view on either side showed it. A gateway that hears both sides was not tried.

## Again on later code

Forces, counters' bounds, the gateway's memory, and views and verdicts beside lost groups changed after that. So another tester ran the same recorder and judge again, on six cores of a busy machine, about three runs at a time.
Torture, the audits and `peak` ran alone. **No new bug was found.** Every run is listed here.

| Commit | Runs that broke no row |
|---|---|
| `ff901bea` | With seed 6301: `forced-rival`, `forced-loss`, `forced-moves`, `doubts`, `sums-doubts`, `degraded`, `split-restarts`, `single-copies`, `directory-down`, `lost-denial`, `full-heap`, `everything`, `bounds`, `floors`. With 6302: `gone-for-good`, `slow-link`, and `bounds` twice, as its first run had only 153 commits |
| `f3beeb4b` | With 6301: `sole-voter`, `late-witness`, `stale-guard` |
| `7d1a1c50` | With 6303: `forced-rival`, `forced-loss`, `forced-moves`, `full-heap`, `everything`, `floors`, `three-sides`. With 6304: `bounds`, `slow-link` |
| `0a93908f` | With 6303: `sums`, `sums-huge`. With 6305: `everything`. Each had only 25 s of faults |

Three scenarios are new. In `bounds`, 24 threads add to bounded counters across groups, amid faults and moves. In `floors`, up to three of five stores with one replica are lost amid commits across groups. Calls on a healthy share all committed, and the longest took 3.6 s.
In `three-sides`, three stores are cut from each other and each goes on alone. Its clocks leap with an even seed.

The known bugs showed as before:

| Commit | Run | Rows that the judge reported |
|---|---|---|
| `ff901bea` | `beside-a-lost-group` 6301 | 35 |
| `ff901bea` | `split-drift` 6302 and `three-sides` 6302 | 10, for times out of order, 27 and 50 times. No view showed it |
| `f3beeb4b` | `unwitnessed` 6301 | 2, 8, 15, 24, 29 |
| `f3beeb4b` | `old-voters` 1, again with no final read | 9, 10, 39 |
| `f3beeb4b` | `second-restart` 6301 | 41 |

| Commit | `hawser` | Result |
|---|---|---|
| `2dda0c2a` | `torture --seed 6312 --duration 60s --changes --servers 6 --zones 3` | No violation in 4,629 commits |
| `2dda0c2a` | `audit --seed 6311 --duration 80s --typescript client/typescript --moves --backups --secure --storm 200` | It ran to its end. All that it exercised was kept, in 29,338 commits |
| `7d1a1c50` | The same with `--seed 6313 --duration 60s --storm 400` | Likewise, in 23,419 commits, with an old disk and a lost majority. Each of the 400 writers committed four to six times |
| `f3beeb4b` | `bench peak --seed 6301 --scale 0.03 --rate 0.5 --duration 110s`, on five stores | No violation at 850 commits a second, and all 16 unknowns resolved. Its nine faults were killed, frozen and cut-off leaders, a split, moves, an empty disk and the loss of all stores. 15,296 calls were unfinished, all in the spells with the split, the empty disk and that loss. The longest stall was 14 s. A recorded process beside it broke no row |

Neither audit exercised the large share, lost groups or zones. Faults that last for minutes, hostile clients and [a far server's writers](../../bugs/a-far-side-holds-views-still.md) were not tried.
