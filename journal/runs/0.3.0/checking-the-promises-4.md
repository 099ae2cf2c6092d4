# Checking the promises a fourth time

Which of the [65 promises](../../../docs/promises.md) does the running system keep, before and amid the last set of fixes? [The first check](checking-the-promises.md) describes the method, and [verification](../../../docs/verification.md) has the result for each row.

Somebody who wrote none of the code checked `7777bd94`, `abe2c9b4` and `925e9f80`, the last with only four runs. Another tester [repeated part of it](#again-on-later-code) on `bb56edcf`.
Every server and client was a process of its own, on four cores of a busy machine, which were mostly saturated. Two or three recorded runs went at a time, and for a minute five. `peak`, the audits and torture ran alone. Every run is listed here.

## What was broken

| Rows | What the clients saw | Where | State |
|---|---|---|---|
| 2, 4, 5, 9, 10, 39 | Two servers came back from snapshots, and the only one that knew better was out of reach. A transaction read a value older than a confirmed one | `old-voters` 1 | [Known](../../bugs/old-copies-start-a-stopped-group.md) |
| 2, 4, 5, 8, 15, 24, 29 | A lone server came back from a snapshot. A confirmed commit was gone, and resolved as nothing written | `unwitnessed` 5101 | [Known](../../bugs/a-sole-voter-answers-from-an-old-disk.md) |
| 2, 8, 9, 15, 29 | A drained server and the directory were put back and forced apart. A commit that was confirmed after the forces vanished | `forced-rival` 5101 | [Known](../../bugs/a-forced-old-replica-beats-a-recalled-one.md) |
| 10, 43 | In a split with leaping clocks, later commits got earlier times, 113 times | `split-drift` 5102 | [Known](../../bugs/views-against-real-time.md) |
| 35 | While a data group was down, [an id from another process was refused](../../bugs/adoption-needs-every-group.md), and [an unused id did not resolve](../../bugs/resolve-needs-the-directory.md) | `beside-a-lost-group` 5102 and 5105 | Known |
| 41 | One of three servers was down, a second restarted, and a call was refused | `second-restart` 5101 | [Known](../../bugs/a-restart-beside-a-lost-server.md) |
| 52 | Just after an emptied server had started, `status` named no problem, though none of its replicas ran yet. A second server was killed then, and nothing committed while it was down | `well-too-soon`, `all-is-well` | New. No fix was checked |
| 53 | With TLS, 400 writers of one object made only 289 commits. 273 of them had none in 20 s, while others had up to five | The audit 5111 | Seen once, and the cause is not known |

In the case of row 52, `StatusDigest` counts a server without a replica neither as silent nor as far behind. By reading, the command then exits with 0, but does not print "All is well", and `--wait` goes on waiting. Runs that waited for those words lost no call.

In the case of row 53, so few handoffs could not serve all, and the [design](../../../docs/limits.md#limits-of-the-design) admits that calls then run out of time. It does not explain why some writers were served five times. The others may have counted as slow, which was not confirmed.

## The checker

It is that of [the third check](checking-the-promises-a-third-time.md), with these changes. Only the first has been read by a second person.

| Change | Verdict or effect |
|---|---|
| A late commit may have no `before` for a key that the watcher lacks, since [watchers get no value for what is in doubt](../../bugs/a-watcher-keeps-a-container-twice.md). Another tester made this change | Needed, as the old judge fails a right answer. It still catches a wrong `before`, a wrong `after` and a key left out. But it is a little looser than it need be: it also passed a record in which the key had been taken away with no mark of a doubt |
| So the record now has the marks. A value may be withheld only under one, a doubt can end only if it began, and each `after` must be the state at the snapshot's time | Stricter than both. It caught all four doctored records. The first four runs may have lacked it, and only one late commit was held against it |
| `beside-a-lost-group` also resolves an unused id | Stricter |
| `all-is-well` waits for what `status` prints as "All is well", where it had waited only for an empty list of problems | Changed after it failed. The old demand lives on in the first form of `well-too-soon`, and is reported above |
| New scenarios: `unwitnessed`, `forced-rival` and `narrow-leader` for known bugs, `doubts` for watchers, `everything` for faults of all kinds on three stores, `well-too-soon` and `peak` | |

## The recorded runs

A run is named by its scenario and its seed. Seed 1 first showed its bug, and the others are new. Most loads had 25 to 70 s of faults, in which the busy cores left time for between two and eleven. These runs broke no row, in about 63,000 commits:

| Commit | Scenarios and seeds |
|---|---|
| `7777bd94` | With seed 5101: `mixed`, `overlap`, `power`, `doubts`, `processes`, `names`, `shared-ids`, `clocks`, `twins`, `wakeups`, `late-delete`, `late-move`, `old-ids`, `late-witness`, `lost-denial`, `swapped`, `forced-loss`. With 5102: `network`, `strangers`, `lone-leap`, and the control `unwitnessed`. Also `repeated-delete` 5103 |
| `abe2c9b4` | With seed 5101: `everything`, `backup`, `damage`, `full-heap`, `forced-moves`, `orders`, `gone-for-good`, `sole-voter`, `stale-guard`, `outage-ids`, and the control `split-drift`. With 5102: `expiry`, `slow-link`, and the controls `forced-rival`, `second-restart` and `well-too-soon`. Also `late-create` 5103 and `leap-resolve` 5106 |
| `abe2c9b4` | `all-is-well` 5101 and `well-too-soon` 5101, in the forms that wait for "All is well" |
| `925e9f80` | `shared-ids` 5103, `everything` 5103, `directory-down` 5101 |

These are the others:

| Commit | Run | Result |
|---|---|---|
| `7777bd94` | `old-voters` 1, `unwitnessed` 5101, `forced-rival` 5101, `split-drift` 5102, `beside-a-lost-group` 5102, `second-restart` 5101 | Broke the rows above. `old-voters` then stopped, so it had no final read |
| `7777bd94` | `old-voters` 5101, a control with the witness in reach | The groups stayed stopped, as they must, so it had no final read |
| `7777bd94` | `narrow-leader` 5101 and 5103 | No call failed, so they did not provoke [that known bug](../../bugs/a-leader-that-cannot-replicate-keeps-its-place.md), and say nothing about it |
| `abe2c9b4` | `all-is-well` 5101, in its old form | Broke row 52. The script then emptied the second server too, two groups and the directory stayed stopped, and it ended without resolving its unknowns. The judge reported rows 8, 15, 17, 18, 19, 25, 29, 36 and 42, as it would when it lacks commits. They are not counted, though they were not traced one by one |
| `abe2c9b4` | `well-too-soon` 5101 and 5103, in the first form | Broke row 52 |
| `925e9f80` | `beside-a-lost-group` 5105 | Broke row 35 |

## The benchmark `peak`

It ran on `7777bd94` with five stores, at a scale of 0.04 and 0.35 times the rates. That is 127 processes in one or two JVMs, 78,000 containers and about 900 commits a second, which was near the limit of the cores.
Its own checks judged it. A recorded process committed over five shares beside it, and broke no row.

| Seed | Faults | Result |
|---|---|---|
| 5101 | None, at 1,300 commits a second | **No verdict.** The script never began its faults, and was stopped |
| 5102 | The hot share's leader was killed twice, cut off, frozen, and left in a minority by a split. The hot share moved twice, once as its leader died. A server came back empty. All stores were killed twice | No violation in 170 s, and all 695 unknowns resolved. 39,416 calls were unfinished, and none in the last 35 s. Almost nothing committed for about 15 s after each loss of all stores |
| 5103 | Paused consoles, and two moves of the hot share | No violation in 50 s, and the consoles were current 1.2 s after waking. 3,567 calls were refused or aborted, nearly all in the last 15 s, as overloaded or stale. Busy cores are the likely cause, and no control was run |

## Audit and torture

| Commit | `hawser` | Result |
|---|---|---|
| `7777bd94` | `audit --seed 5111 --duration 100s --typescript client/typescript --moves --backups --secure --storm 400` | **273 of the 400 writers starved.** All else was kept, in 17,503 commits |
| `7777bd94` | `torture --seed 5112 --duration 60s --changes --servers 6 --zones 3` | No violation in 3,698 commits |
| `abe2c9b4` | `audit --seed 5113 --duration 15s --faults LOSE_MAJORITY --clients 2 --storm 400` | Kept. Each writer committed two to five times. It had no TLS, so it does not clear the first |

## Not checked

Rows 58, 63 and 65, and most of 59. Spring, Kotlin and browsers. The earlier reproductions (T, H, X and L). Five replicas, but for one run of `mixed`. Balancing by load, and rolling restarts under load.
The known bugs of a forced directory that has lost a group, of a force from a newcomer, of relayed paths, of a gateway that is stopped on purpose, of lasting refusals, and of changed types.
Delayed or reordered packets, real losses of power, and anything that takes over a few minutes.

## Again on later code

Another tester ran the same checker, unchanged, on `bb56edcf`, mostly four or five runs at a time on seven saturated cores. Nothing later was checked, and the sections above do not count these runs.

These 34 runs broke no row, in about 24,000 commits. Loads had 10 to 45 s of faults.
With seed 8801: `everything`, `mixed`, `power`, `network`, `disks`, `damage`, `clocks`, `doubts`, `names`, `shared-ids`, `backup`, `orders`, `planned`, `forced-moves`, `forced-loss`, `forced-rival`, `moved-turns`, `wakeups`, `twins`, `swapped`, `late-create`, `late-delete`, `late-move`, `late-witness`, `sole-voter`, `old-ids`, `outage-ids`, `lost-denial`, `stale-guard`, `directory-down` and `well-too-soon`. With 8802: `strangers` and `lone-leap`. With 8803: `well-too-soon` in its first form.
So `forced-rival` and the first form of `well-too-soon`, which had broken rows, now pass, in one run each.

| The other runs | Result |
|---|---|
| `unwitnessed` 8801, `old-voters` 1, `split-drift` 8802, `beside-a-lost-group` 8801, `second-restart` 8801 | Each broke rows as before, by its known bug. `old-voters` again had no final read |
| `audit --seed 5111 --duration 15s --faults LOSE_MAJORITY --clients 2 --secure --storm 400`, beside the other runs | **Row 53 is still broken**: 246 writers had no commit, while 129 had two or three ([more](../../bugs/like-writers-count-as-slow.md)). Also three calls were refused as unavailable before any server's fault, while leaders were changing every second or two, probably for want of processors. All else that it exercised was kept |
| The same audit, whose 400 writers had the cores to themselves | Each committed five to seven times. **No verdict** on the rest, as the tester's time limit ended it in its last phase |

`peak`, torture, TypeScript and the other scenarios were not run again.
