# Checking the promises again

Which of the [65 promises](../../../docs/promises.md) does the running system keep, after the second set of fixes? [The first check](checking-the-promises.md) describes the method.

Somebody who wrote none of the code checked these commits as the fixes arrived, in this order: `fcda1ab6`, `24edec8c`, `c4409fa6`, `a63d811c`, `3b0f0158`, `a0835a25`, `767c9e28`, `8bac6774`, `06e67bfc`, `e905b46b`. Nothing later was checked.
Every server and client was a process of its own, on six cores of a very busy machine, with up to three runs at a time. So the cores were starved, except where a run is marked "alone". Every run is listed here, and none was repeated to make it pass.

## What was broken

| Rows | What the clients saw | Where | State |
|---|---|---|---|
| 2, 4, 5, 9, 10, 39 | Server 1 was down, servers 2 and 3 came back from snapshots, and the only server that knew better was out of reach. A committed transaction read a value older than a confirmed one. All stopped once that server was heard | `a63d811c` | [Partly fixed](../../bugs/old-copies-start-a-stopped-group.md). This is the case that no server can notice |
| 10 | Six stores were split in halves, and the clocks of one half leapt by 0.3 s. Later commits then got earlier times, 149 and 222 times. No view showed a later commit without an earlier one | `c4409fa6`, `8bac6774` | [Partly fixed](../../bugs/views-against-real-time.md). It did not happen without the leaps, or in any other run |
| 25, 27, 43 | A client's time of day jumped ahead while it was cut off. Its new ids were then refused as `INVALID`, and resolving them threw | `fcda1ab6`, `a0835a25` | New, and [mended](../../bugs/an-id-is-born-in-the-future.md). Kept on `8bac6774` |
| 35 | While the directory was down, `create` of a share that existed failed, so no sample program could start | `fcda1ab6`, `a0835a25` | New, and [mended](../../bugs/create-needs-the-directory.md). Kept on `767c9e28` |
| 44, 60 | After a group had been out for some seconds, every TypeScript call that had been in flight waited out its deadline and ended as unknown | `c4409fa6`, `a63d811c`, `a0835a25` | New, and [mended](../../bugs/an-attempt-is-not-repeated-in-typescript.md). Kept on `8bac6774` |
| 56 | A commit of 249,000 reads, which is within the limit, was refused by servers of 512 MB | `c4409fa6` | New, and mended in `d05672cb`. Kept on `3b0f0158` |
| 41, 44 | Twelve more calls of an audit failed: one in a rolling restart, one while a server was dead, and ten between faults. Those that were traced met a pause of 2.5 s, after a restarted server had taken a lead back | `c4409fa6` | Probably [starved cores](../../bugs/planned-changes-on-busy-cores.md), which is open. The cause is not proven. An audit that ran alone failed no call |
| 2, perhaps | A read gave an earlier blind write in place of a later one that was confirmed. The earlier call had run into its deadline amid cuts, and the scenario had not resolved it | `e905b46b` | **Not proven either way.** A blind write whose outcome is unknown may commit later, so this is probably no bug. But that call's outcome was not recorded. The scenario now records and resolves it, and seeds 414 and 415 broke no row |
| 53 | Of 400 writers, 53 had no commit. The run was cut to 25 s, and the starved cores made only 452 commits in it | `a0835a25` | Probably too short a run for that rate. Another seed ran for the usual 60 s on `06e67bfc`, and every writer committed |
| 63 | A megabyte of requests for turns held up a writer of another share for 5.1 s, and after `a63d811c` for 2.1 s. The limit is 2 s | `c4409fa6`, `a63d811c` | [Mended](../../bugs/requests-for-turns-freeze-a-leader.md), but it still shows on starved cores. With one other run beside it, the pause was 0.9 s on `3b0f0158` |
| 42 | Torture found the cluster overloaded a minute after a fault, twice, and once alone | `c4409fa6`, `3b0f0158` | The load itself was too much for six cores, and the check looked too early to see that. [The check was changed](changed-tests.md) |

## The checker

The changes that the first check had made to it were read by somebody else.

| Change | Verdict |
|---|---|
| A watcher is given a reopened share whole | **It was too loose.** Any earlier close of the share excused that, however old. The close must now be one that the watcher's last call cannot have known of, and a doctored record shows that the judge notices |
| An old disk is made to look like a snapshot | As strict, and the attack is harder. The file that it rewrites still has that format, and servers did start on it unawares |
| `old-voters` goes on while its move is held back | The judge is the same. The attack no longer has a former voter, and `former-voters` makes up for that |
| The hostile client confirms its tickets, and X19 ignores a full session | As strict. X19 still made all its 96,000 shares |

The judge had also been looser than row 10 from the start. It failed a pair of times in the wrong order only if some view fell between them. It now fails every such pair, and no run was excused from that row.
That rule came after `calm`, `real-time` and `network` had begun on `fcda1ab6`, but those counted no such pair either.

One change followed the product: a client may now refuse to give an id. The judge allows that only in the 20 s after its clock has leapt by over four minutes, and only until it has committed again. Nobody else has read that change.
The judge caught each of 19 facts that were changed in a record.

These scenarios are new:

| Scenario | What it does |
|---|---|
| `forced-moves` | Forces groups again and again under load while shares move, in a way that must lose nothing |
| `forced-lost-move` | Loses two disks of a move's source or target, and forces that group. The share must then be served, or be named by `status` if the target had the last copy |
| `forced-twin` | Wakes a forced run beside its stand-in, after a second force |
| `late-witness`, `sleeping-witness` | Rolls volumes back. A gateway that is heard late must stop the group if commits were lost, and must not if none were |
| `given-up-deletes` | Gives deletes up and repeats them by id, beside creates. From seed 410 on, the directory keeps failing |
| `create-without-directory`, `half-down` | Loses the directory, or half of the stores, beside a healthy group |
| `ordered`, `split-drift` | Has processes commit one after another through different gateways, amid cuts and leaping clocks |
| `client-clocks` | Has the clocks of cut-off clients jump |
| `after-outage`, `ts-outage` | Loses a group for some seconds. A burst after it must only wait, and calls of both clients must go on |
| `spring` | Has two instances of the Spring sample count through HTTP, amid faults, and checks their health |
| `peak` | Runs the benchmark amid faults |

## The recorded runs

In 115 runs the judge replayed 284,787 commits. A run is named by its scenario and its seed. Seeds below 10 are those that first showed a bug, and the others are new. Most loads had 45 to 60 s of faults. These runs broke no row:

| Commit | Scenarios and seeds |
|---|---|
| `fcda1ab6` | `calm` 401, `real-time` 401, `network` 401, `mixed` 401, `names` 401, `given-up-deletes` 401, `forced-moves` 401, `late-witness` 401, `forced-twin` 401, `ordered` 401 and 402, `after-outage` 401, `spring` 401, `forced-lost-move` 402, `directory-down` 401, `stranded` 4 |
| `24edec8c` | `forced-lost-move` 403, `late-witness` 404 and 403, `mild` 401, `disks` 401, `processes` 401, `late-delete` 401, `repeated-delete` 401, `hot` 401, `late-create` 401, `forced-loss` 401, `gone-for-good` 402, `power` 401, `shared-ids` 401 |
| `c4409fa6` | `lone-leap` 401, `twins` 401, `outage-ids` 401, `half-down` 401, `split-drift` 401, `sleeping-witness` 401 and 402, `given-up-deletes` 402, `forced-moves` 402, `forced-twin` 402 |
| `a63d811c` | `forced-lost-move` 405, `ordered` 404, `damage` 401, `five` 401 |
| `a0835a25` | `forced-moves` 403, `disks` 402, `hot` 402, `forced-lost-move` 407, `late-witness` 406, `forced-twin` 403, `gone-for-good` 404, `forced-loss` 402, `rolling` 401, `stand-ins` 401, `expiry` 401, `large` 401, `backup` 401, `sleeping-witness` 403, `sole-voter` 401, `stale-guard` 401, `slow-link` 401, `wakeups` 401, `former-voters` 411, `swapped` 401, `expired-resend` 401 |
| `767c9e28` | `create-without-directory` 403, `given-up-deletes` 411 and 403 |
| `8bac6774` | `client-clocks` 402, `ts-outage` 403, `names` 402, `lone-leap` 402, `late-delete` 402, `late-move` 401, `ordered` 406, `lost-denial` 401, `old-ids` 401, `late-remove` 401, `balancer` 401 |
| `06e67bfc` | `crowd` 402, `forced-moves` 404, `forced-lost-move` 409, `given-up-deletes` 412, `mild` 402, `spring` 402, `mixed` 402, `real-time` 402, `power` 402, `late-witness` 408, `disks` 403, `network` 402, `twins` 402, `processes` 402 |
| `e905b46b` | `forced-moves` 405, `forced-twin` 404, `forced-lost-move` 410 and 411, `forced-loss` 403, `gone-for-good` 406, `create-without-directory` 404, `given-up-deletes` 414 and 415, `mixed` 403 |

These are the others:

| Commit | Run | Result |
|---|---|---|
| `fcda1ab6` | `clocks` 401 | Broke rows 25 and 27 |
| `fcda1ab6` | `create-without-directory` 401 | Broke row 35 |
| `fcda1ab6` | `forced-lost-move` 401 | Did not finish, as the scenario had chosen a group that shared its servers with the directory. It was then mended |
| `c4409fa6` | `split-drift` 402 | Broke row 10 |
| `a63d811c` | `ts-outage` 401 | Broke row 60 |
| `a63d811c` | `old-voters` 1 | Broke rows 9, 10 and 39, and so 2, 4 and 5. The cluster then stopped, so there was no final read |
| `a0835a25` | `create-without-directory` 402 | Broke row 35 |
| `a0835a25` | `ts-outage` 402 | Broke row 60 |
| `a0835a25` | `client-clocks` 401 | Broke row 25 |
| `a0835a25` | `crowd` 401 | Broke row 53 |
| `8bac6774` | `split-drift` 404 | Broke row 10 |
| `e905b46b` | `given-up-deletes` 413 | Reported row 2, probably by a fault of the scenario. See above |

## The benchmark `peak`

It ran at a scale of 0.03 and 0.3 times the rates, which is 95 processes, 61,500 containers and 600 commits a second. No larger size was tried. Its own checks judged it.

| Commit | Seed | Faults | Result |
|---|---|---|---|
| `24edec8c` | 401 | As in the next row, on starved cores | **No verdict.** The script left out the step that judges, and the record was not kept |
| `3b0f0158` | 402, alone | On five stores: two lost leaders amid commits over five shares, a split, random cuts, an empty server, and twice all stores at once | No violation. 8,726 calls were unfinished during the faults, and none in the last 35 s |
| `3b0f0158` | 403, alone | `pause-consoles` | No violation, and nothing unfinished |
| `3b0f0158` | 404, alone | `move-hot-share` | No violation, and nothing unfinished |

## Audit and torture

| Commit | `hawser` | Result |
|---|---|---|
| `c4409fa6` | `audit --seed 911 --duration 2m --typescript client/typescript --moves --backups` | **13 calls failed, and one limit was wrong** (rows 41, 44, 56 and 60). All else was kept, in 8,983 commits |
| `c4409fa6` | `torture --seed 912 --duration 90s --changes --servers 6 --zones 3` | **Failed** for an overload. No anomaly in 5,865 commits |
| `3b0f0158` | `audit --seed 913 --duration 2m --typescript client/typescript --moves --backups --secure`, alone | Kept, in 56,758 commits |
| `3b0f0158` | `torture --seed 914`, as above, alone | **Failed** for an overload. No anomaly in 12,657 commits |
| `8bac6774` | The same seed, with the changed check | No violation in 5,690 commits |
| `06e67bfc` | `audit --seed 915 --duration 90s --typescript client/typescript --moves --backups --secure --rush` | Kept, in 15,874 commits |
| `e905b46b` | `audit --seed 916 --duration 75s --typescript client/typescript --moves --backups` | Kept, in 18,253 commits |
| `e905b46b` | `torture --seed 917 --duration 45s` | No violation in 6,404 commits |

## Scripted runs

| What | Commit | Result |
|---|---|---|
| Closing, limits, versions, records through both clients, unknown fields, long transactions, web pages, garbage | `c4409fa6` | All 96 checks passed |
| A full heap, and a flood of calls | `a0835a25` | All 5 passed |
| Rights, bad and expired tokens, foreign servers, garbage under TLS | `a0835a25` | All 48 passed |
| A backup by the real 0.2.0, and each release against the other's folders, clients and backups | `a0835a25`, `06e67bfc` | All 10 passed on both |
| X8, X12, X13 and X19 | `c4409fa6` | X13 shows, and the others do not |
| X13 | `a63d811c`, `3b0f0158` | It shows on the first, by 0.1 s, and not on the second |
| L7, origins that run out | `c4409fa6` | It does not show |
| L8, new connections on a hot object | `a0835a25` | It does not show. Each of 400 writers had four commits or more |

## Each promise

"Kept" means that no run above broke it. It does not clear a row of the [open bugs](../../bugs/README.md), most of which these runs do not provoke.

| Row | Promise | Result | By what |
|---|---|---|---|
| 1 | Durable before it is reported | kept | `power`: syncs hang, and unsynced writes are lost |
| 2 | Never lost | **broken** | With snapshots of most disks and no witness in reach. Kept under all other faults and in `forced-moves` and `forced-twin`, apart from one doubtful report of `given-up-deletes` |
| 3 | All servers stop at once | kept | `disks`, `power`, `processes` |
| 4 | An old or empty disk catches up | **broken** | As 2. Kept for a minority in `disks`, `five`, `rolling` and `sleeping-witness` |
| 5 | A group that may have lost commits stays stopped | **broken** | As 2. Kept once a witness is heard (`late-witness`), and in `forced-loss` and `sole-voter` |
| 6 | A stand-in loses nothing | kept | `gone-for-good`, `stand-ins`, `forced-moves` |
| 7 | A bad disk on a minority | kept | `damage`, `power` |
| 8 | Serializable | kept | The replay |
| 9 | Strictly so | **broken** | As 2 |
| 10 | Views respect real time | **broken** | As 2, and by times in `split-drift` with leaping clocks. Kept in `real-time`, `ordered` and every load |
| 11 | After what a process has seen | kept | The replay |
| 12 | Tokens | kept | `shared-ids` |
| 13 | No trace of an abort | kept | The replay |
| 14 | Losers are rolled back | kept | The replay |
| 15 | Each run reads one snapshot | kept | The replay |
| 16 | Whole or absent | kept | The replay, with commits over five shares |
| 17 | Never applied twice | kept | The replay, `expired-resend` |
| 18 | Guards, bounds and versions | kept | `stale-guard`, `lost-denial`, the script, the audit |
| 19 | Queues and lists | kept | The replay |
| 20 | Deadlines | kept | Every call, with 2 s of grace |
| 21 | Returns once in the view | kept | Every commit |
| 22 | No locks | kept | Killed and frozen clients; the delay was not measured |
| 23 | Never a wrong outcome | kept | The replay |
| 24 | Resolves to one outcome | kept | Resolves that race, and are repeated |
| 25 | Resolves, and does not expire early | **broken**, and then kept | `clocks`, `client-clocks`. Kept in `expiry` and `outage-ids` |
| 26 | One writer for an id | kept | `shared-ids` |
| 27 | A stored id can be used | **broken**, and then kept | As 25. Kept in `old-ids`, `outage-ids` and `lone-leap` |
| 28 | No part of a commit | kept | The replay, `peak` |
| 29 | A snapshot is exactly a prefix | kept | The replay |
| 30 | Never backwards | kept | Every look at a view |
| 31 | Reads while cut off | kept | `network` |
| 32 | The age never understates | kept | Every snapshot, `clocks` |
| 33 | Refused while cut off | kept | `network` |
| 34 | Copies catch up | kept | The end of every load |
| 35 | A lost group takes only its shares | **broken**, and then kept | `create-without-directory`. Kept in `directory-down` and `half-down` |
| 36 | Watchers | kept | Every load |
| 37 | Nothing after a close | kept | The script, 60 times in each client |
| 38 | Indexes, live queries, `awaitChange` | kept | `wakeups`, every snapshot |
| 39 | An open is current | **broken** | As 2 |
| 40 | Faults cost no right answer | **broken** | Only through rows 35, 41 and 60, which cost calls. Those faults alone brought no wrong answer |
| 41 | A minority fails no transaction | **broken** on starved cores | One audit. Kept in `mild`, `stranded` and the audit that ran alone |
| 42 | Recovers, and does not crash | kept | The end of every load, `after-outage`, L7. No process crashed. Torture's two failures were a true overload |
| 43 | Clocks need not agree | **broken** | As 10 in a split. For clients' clocks it was broken as 25, and then kept |
| 44 | Planned changes | **broken** on starved cores | One audit. Kept by the moves in the loads, `balancer`, `peak` and the audit that ran alone |
| 45 | Admin commands | kept | `late-remove`, `late-move` |
| 46 | A deletion is final | kept | `names`, `late-create`, `given-up-deletes` |
| 47 | One delete, one share | kept | `late-delete`, `repeated-delete`, `given-up-deletes` |
| 48 | The directory tells the truth | kept | `names`, `late-create` |
| 49 | Twins | kept | `twins`, `stand-ins`, `forced-twin` |
| 50 | An old client is refused | kept | `backup`, `forced-loss` |
| 51 | Backups | kept | `backup`, the audit, the backup by 0.2.0 |
| 52 | `/ready` and `status` | kept | `rolling`, `late-witness`, `forced-lost-move` |
| 53 | 400 writers | **broken** on starved cores | `crowd` 401. Kept in `crowd` 402 and L8 |
| 54 | No pileup | kept | `peak` with paused consoles, frozen clients with small heaps |
| 55 | Overload and a full heap | kept | The script, X8 |
| 56 | Limits | **broken**, and then kept | The audit. Kept by the script |
| 57 | Long transactions and slow links | kept | The script, `slow-link`, the audit |
| 58 | The whole port's load | not exercised | One machine cannot show it |
| 59 | What is put is what is read | kept | The script |
| 60 | TypeScript and Spring | **broken**, and then kept | `ts-outage`. Kept in `spring`, and otherwise in the audits and the script |
| 61 | Rights | kept | The script in both clients, the audit |
| 62 | Only servers pass as servers | kept | The script. A certificate of the right authority without the server's name was not tried |
| 63 | A hostile connection | **broken** on starved cores | X13. Kept in X8, X12, X19 and the script |
| 64 | Other formats are refused | kept | 0.2.0 and this release against each other |
| 65 | Java, and a log for each share | not exercised | A record cannot show it |

## Not checked

`peak` at any size that matters, and `peak` after `3b0f0158`. Gateways that are short of processor time (L5 and L6), L1 to L4, L9, T1 to T15, H1 to H6, and the other attacks among X1 to X20. The audit's `--storm`.
Spring Boot 3.5, Kotlin, browsers, delayed or reordered packets, real losses of power, and anything that takes over a few minutes.
