# Checking the promises a third time

Which of the [65 promises](../../../docs/promises.md) does the running system keep, before and amid the third set of fixes? [The first check](checking-the-promises.md) describes the method.

Somebody who wrote none of the code checked `43447601`, `5f7630c5` and `e7137cbe`, in that order, and the first of them by far the most. On `68b031e8` only two fixes were tried. Another tester added [some runs on later commits](#later-runs).
Every server and client was a process of its own, on six cores of a busy machine. Up to three runs went at a time, except where one is marked "alone". Every run is listed here. Two reproductions were repeated with more processor time, and both results are given.

## What was broken

| Rows | What the clients saw | Where | State |
|---|---|---|---|
| 36 | Without any fault, a Java watcher was told that a commit had added a key which it had changed. Another thread had closed the share just as the call was prepared, between two looks at which shares are closed | `mild` 501, `close-race` | New, and [mended](../../bugs/a-watcher-takes-a-closing-share-for-new.md). Kept on `68b031e8` |
| 22, 41, 44 | A long transaction that had said 2 s was cut off in its turn, and other writers waited 9 s or were aborted. By reading, each turn that it had lost to a move of the share had doubled its lease | The audit, `moved-turns` 507 | New, and [mended](../../bugs/turns-do-not-follow-a-move.md) after this check |
| 35 | While a data group was down, a new share was placed in it, and its `create` failed | `beside-a-lost-group` 502 and 506 | New, and [mended](../../bugs/a-new-share-goes-to-a-lost-group.md). Kept on `68b031e8` |
| 35 | While any group was down, an id from another process was refused on a healthy share. Without the directory, a confirmed commit did not resolve | `beside-a-lost-group` | The documents admit both |
| 41 | One of three servers was down, and a second restarted with its disk intact. All calls were refused | `second-restart` 501 | A known limit, and the price of row 4 |
| 2, 4, 5, 9, 10, 39 | Two servers came back from snapshots, and the only one that knew better was out of reach. A transaction read a value older than a confirmed one | `old-voters` 1 | [Partly fixed](../../bugs/old-copies-start-a-stopped-group.md) |
| 10, 43 | In a split with leaping clocks, later commits got earlier times, 102 times | `split-drift` 502 | [Partly fixed](../../bugs/views-against-real-time.md). It still happened 55 times on `e7137cbe`, where no view showed it |
| 56 | Commits of 12 and 22 MB on full heaps ended as unknown, and were not refused | `full-heap` 501 | [Mended](../../bugs/a-commit-too-large-to-arrive.md). Kept on `e7137cbe` |
| 57 | An open failed on a slow link that broke every 6 s | `slow-link` 502 | [Mended](../../bugs/open-on-a-link-that-breaks.md). Kept on `e7137cbe` |
| 20, 63 | On starved cores, calls that waited for their executor took 13.4 s (L2), and requests for turns held up a writer for 4.2 s (X13) | The reproductions | With processor time to spare they took 7.9 s and 0.9 s, which is within the limits |

## The checker

The second check's copy was lost, so the first audit's checker was adapted anew. After the first five, the judge caught each of 18 facts that were changed in a record.

| Change | Effect |
|---|---|
| Every pair of times in the wrong order breaks row 10 | Stricter, as in the second check |
| A watcher may be given a share whole, only after a close that its last call cannot have known of, and then exactly | Follows the product, as in the second check |
| A client may refuse to give an id, only in the 20 s after its clock has leapt by over four minutes, and until it commits again | The same |
| An old disk is made to look like a volume's snapshot | A harder attack |
| `old-voters` goes on while its move is held back | The attack has no former voter |
| The judge also checks the deadlines of calls other than transactions, the reads of a body that throws, the order from the moment of `onDurable`, and watchers after a close | Stricter. The first seven runs lacked this, and no doctored record tests it |
| `repeated-delete` searches for the moment between a deletion and its answer | Needed, as an order now takes two exchanges |
| The hostile client confirms tickets and joins long replies. The reproductions of load share six cores, and not eight | Their limits are the same |

**Review.** A second tester read the changes to the judge, the recorder, the rig and the first audit's scenarios, but not the new scenarios or the reproductions. The judge is as strict as before, apart from the two allowances in the table, and stricter elsewhere. No check was removed, and no limit was raised.
The first allowance takes only the exact state. It applies after any close that the last call *may* not have known of, which is a window of two calls. The second is bounded as the table says, except in `lone-leap` with an even seed, which takes any failure of the one request that follows the leap.
`old-voters` no longer demands that its move ends, so it is a weaker attack, and a pass would say nothing about former voters. On a new record the final judge caught all 18 changed facts. None of them tests the allowances or the added checks.

Most scenarios of the second check that are named below were written anew from their descriptions. These are new:

| Scenario | What it does |
|---|---|
| `overlap` | Lets cuts, kills, power cuts, drains and moves overlap without a pause, and interrupts calls |
| `single-copies` | Cuts the power of groups with one replica, amid drains and moves |
| `slow-network` | Narrows links, and pauses processes for moments |
| `orders`, `planned`, `all-is-well` | Give commands amid faults; make only planned changes; kill a server as soon as `status` is content |
| `beside-a-lost-group`, `second-restart`, `split-restarts` | Try every kind of call beside a lost group; restart a second server; restart leaders on both sides of a split |
| `full-heap`, `strangers` | Fill the heaps; try web pages, an unsecured address, another cluster and another format |
| `moved-turns`, `close-race` | Repeat two of the new bugs |

## The recorded runs

A run is named by its scenario and its seed. Seeds below 10 are those that first showed a bug. Most loads had 35 to 60 s of faults, and the judge replayed about 274,000 commits. These runs broke no row:

| Commit | Scenarios and seeds |
|---|---|
| `43447601` | With seed 501: `calm`, `mixed`, `network`, `disks`, `names`, `clocks`, `power`, `single-copies`, `given-up-deletes`, `forced-moves`, `orders`, `ordered`, `slow-network`, `processes`, `shared-ids`, `damage`, `hot`, `twins`, `late-witness`, `forced-loss`, `create-without-directory`, `late-delete`, `split-restarts`, `late-move`, `stand-ins`, `old-ids`, `split-drift`, `client-clocks`, `outage-ids`, `lone-leap`, `balancer`, `lost-denial`, `directory-down`, `wakeups`, `backup`, `sole-voter`, `stale-guard`, `real-time`, `rolling`, `expired-resend`, `gone-for-good`, `swapped`, `five`, `large`, `all-is-well`, `slow-link` |
| `43447601` | With seed 502: `twins`, `late-witness`, `overlap`, `late-delete`, `late-remove`, `lone-leap`, `gone-for-good`, `expiry`. Also `late-create` 503, `repeated-delete` 503 and `stranded` 4, and the controls `second-restart` 502 and `beside-a-lost-group` 504 |
| `5f7630c5` | `strangers` 502, `planned` 501, and the controls `moved-turns` 506 (no moves) and `close-race` 502 (no closes) |
| `e7137cbe` | `mixed` 502, `forced-moves` 502, `ordered` 502, `overlap` 503, `full-heap` 501, `slow-link` 502 |
| `68b031e8` | `close-race` 501, 503 and 505 |

These are the others:

| Commit | Run | Result |
|---|---|---|
| `43447601` | `beside-a-lost-group` 502, 503, 505 and 506 | Broke row 35 |
| `43447601` | `second-restart` 501, `split-drift` 502, `full-heap` 501, `slow-link` 502 | Broke rows 41, 10, 56 and 57, in that order |
| `43447601` | `old-voters` 1 | Broke rows 9, 10 and 39, and so 2, 4 and 5. The cluster then stopped, so there was no final read |
| `43447601` | `overlap` 501 | Reported row 42 for an exception in the checker's own workload, which was then mended. No other row was broken |
| `43447601` | `beside-a-lost-group` 501, `repeated-delete` 501, `strangers` 501 | Did not finish, by faults of the scenarios, which were then mended |
| `5f7630c5` | `mild` 501, `close-race` 501 and 503 | Broke row 36 |
| `5f7630c5` | `moved-turns` 507 | Broke row 22 |
| `5f7630c5` | `moved-turns` 501 and 503, in earlier forms | No call failed. Writers waited up to 1.5 s without cuts, and 5.6 s with cuts of 5 s |
| `e7137cbe` | `split-drift` 502 | Broke row 10 |
| `e7137cbe` | A first start of `split-drift` 502, `full-heap` 501 and `slow-link` 502 | Did not begin, as their old records were in the way |
| `68b031e8` | `beside-a-lost-group` 502 | Broke row 35, now only by the id from another process |

## Later runs

Another tester ran the same checker on seven cores, with up to three runs at a time and 35 to 46 s of faults in a load. The table of promises below does not include these runs.

| Commit | Run | Result |
|---|---|---|
| `b7e2bfaa` | With seed 801: `mixed`, `outage-ids`, `disks`, `power`, `network`, `clocks`, `processes`. Also `expiry` 802 | No row was broken, in 28,206 commits |
| `b7e2bfaa` | `mixed` 802, three times | Each reported row 36, because the judge was out of date. No other row was broken, in 12,587 commits |
| `b7e2bfaa` | The runs in the reviews of [the returning side](../../bugs/time-stands-still-while-a-side-is-down.md) and [the far gateway](../../bugs/a-far-gateway-hangs-and-stops-views.md) | **Rows 24, 25 and 43 were broken** by a `resolve` in a split, after a start with a wrong time of day. Both cases were kept on `6c531227`. Two further runs did not finish, by faults of their scenarios |
| `aac91065` | `mixed` 803, `network` 803 | No row was broken, in 8,788 commits |

In `mixed` 802, a commit that had been in doubt was given to watchers without its old values, as [the guide](../../../docs/guide.md#watching) now says. The judge now demands that of a late commit, for just those keys that the watcher's earlier calls had left without a value.
With that it passed the three records, and it judged the last two runs. Nobody else has checked this change, and the judge does not check the marks of doubt.

## Audit, torture and reproductions

| Commit | What | Result |
|---|---|---|
| `5f7630c5` | `audit --seed 511 --duration 90s --typescript client/typescript --moves --backups --secure --storm 400`, alone | **Two calls failed** behind a long transaction. All else was kept, in 32,701 commits |
| `5f7630c5` | `torture --seed 512 --duration 60s --changes --servers 6 --zones 3` | No violation in 6,037 commits |
| `43447601` | T1 to T15, in Node and Chromium | None shows |
| `43447601` | H1, H2, H4, H5 and H6 | None shows |
| `43447601` | X1 to X20 | X13 shows. X15 could not run, as its client did not yet join long replies. The others do not show |
| `5f7630c5` | X13 and X15, alone | Neither shows |
| `5f7630c5` | L1 to L5 and L9, three at a time | L2 shows, and the others do not |
| `5f7630c5` | L2, and then L6, each nearly alone | Neither shows |

## Each promise

"Kept" means that no run above broke it. It does not clear a row of the [bugs](../../bugs/README.md). Other testers found more in the same commits, which these runs do not provoke.

| Row | Promise | Result | By what |
|---|---|---|---|
| 1 | Durable before it is reported | kept | `power`, `single-copies`, the audit |
| 2 | Never lost | **broken** | With snapshots of most disks and no witness in reach. Kept under all other faults |
| 3 | All servers stop at once | kept | `disks`, `power`, `processes` |
| 4 | An old or empty disk catches up | **broken** | As 2. Kept for a minority in `disks`, `five`, `rolling` and `late-witness` |
| 5 | A group that may have lost commits stays stopped | **broken** | As 2. Kept once a witness is heard (`late-witness`), and in `forced-loss` and `sole-voter` |
| 6 | A stand-in loses nothing | kept | `gone-for-good`, `stand-ins`, `forced-moves` |
| 7 | A bad disk on a minority | kept | `damage`, `power` |
| 8 | Serializable | kept | The replay |
| 9 | Strictly so | **broken** | As 2 |
| 10 | Views respect real time | **broken** | As 2, and in `split-drift` with leaping clocks. Kept in `real-time`, `ordered`, `split-restarts` and every load |
| 11 | After what a process has seen | kept | The replay |
| 12 | Tokens | kept | `shared-ids` |
| 13 | No trace of an abort | kept | The replay |
| 14 | Losers are rolled back | kept | The replay |
| 15 | Each run reads one snapshot | kept | The replay |
| 16 | Whole or absent | kept | The replay, with commits over five shares |
| 17 | Never applied twice | kept | The replay, `expired-resend` |
| 18 | Guards, bounds and versions | kept | `stale-guard`, `lost-denial`, the audit |
| 19 | Queues and lists | kept | The replay |
| 20 | Deadlines | **broken** on starved cores | L2. Kept by every recorded call, with 2 s of grace |
| 21 | Returns once in the view | kept | Every commit |
| 22 | No locks | **broken** | `moved-turns`, the audit |
| 23 | Never a wrong outcome | kept | The replay |
| 24 | Resolves to one outcome | kept | Resolves that race, and are repeated |
| 25 | Resolves, and does not expire early | kept | `expiry`, `outage-ids`, `clocks`, `client-clocks` |
| 26 | One writer for an id | kept | `shared-ids` |
| 27 | A stored id can be used | kept | `old-ids`, `outage-ids`, `lone-leap` |
| 28 | No part of a commit | kept | The replay, T1 |
| 29 | A snapshot is exactly a prefix | kept | The replay |
| 30 | Never backwards | kept | Every look at a view |
| 31 | Reads while cut off | kept | `network` |
| 32 | The age never understates | kept | Every snapshot, `clocks` |
| 33 | Refused while cut off | kept | `network` |
| 34 | Copies catch up | kept | The end of every load |
| 35 | A lost group takes only its shares | **broken** | `beside-a-lost-group`. Kept in `directory-down` and `create-without-directory` |
| 36 | Watchers | **broken**, and then kept | `mild`, `close-race`. Kept in every other load |
| 37 | Nothing after a close | kept | Every load that closes shares. Closing a whole connection was not tried |
| 38 | Indexes, live queries, `awaitChange` | kept | `wakeups`, every snapshot |
| 39 | An open is current | **broken** | As 2 |
| 40 | Faults cost no right answer | **broken** | Only through rows 22, 35 and 41, which cost calls. Those faults alone brought no wrong answer |
| 41 | A minority fails no transaction | **broken** | `second-restart`, the audit. Kept in `mild` and `stranded` |
| 42 | Recovers, and does not crash | kept | The end of every load. No process crashed |
| 43 | Clocks need not agree | **broken** | As 10 in a split. Kept in `clocks`, `client-clocks` and `lone-leap` |
| 44 | Planned changes | **broken** | As 22. Kept in `planned`, `balancer`, torture and the moves in the loads |
| 45 | Admin commands | kept | `orders`, `late-remove`, `late-move` |
| 46 | A deletion is final | kept | `names`, `late-create`, `given-up-deletes` |
| 47 | One delete, one share | kept | `late-delete`, `repeated-delete`, `given-up-deletes` |
| 48 | The directory tells the truth | kept | `names`, `late-create` |
| 49 | Twins | kept | `twins`, `stand-ins` |
| 50 | An old client is refused | kept | `backup`, `forced-loss`, `strangers` |
| 51 | Backups | kept | `backup`, the audit |
| 52 | `/ready` and `status` | kept | `rolling`, `all-is-well`, `late-witness`, H1, H5, H6 |
| 53 | 400 writers | kept | The audit |
| 54 | No pileup | kept | L1, L5, X11 |
| 55 | Overload and a full heap | kept | `full-heap`, the audit, L4, L6, L9, X8 |
| 56 | Limits | **broken**, and then kept | `full-heap`. Kept in the audit |
| 57 | Long transactions and slow links | **broken**, and then kept | `slow-link` with breaks. Kept without them, and in the audit |
| 58 | The whole port's load | not exercised | One machine cannot show it |
| 59 | What is put is what is read | kept | Only simple records, L3 and T13 |
| 60 | TypeScript and Spring | kept by TypeScript, but for row 22 | The audit, T1 to T15. Spring was not exercised |
| 61 | Rights | kept | The audit, X17, X18 |
| 62 | Only servers pass as servers | kept | `strangers`, X1 to X3. A stranger's certificate was not tried |
| 63 | A hostile connection | **broken** on starved cores | X13. Kept by the other attacks |
| 64 | Other formats are refused | kept | `strangers`, with a changed number of the format, and `swapped` |
| 65 | Java, and a log for each share | not exercised | A record cannot show it |

## Not checked

`peak`, and so row 58. L7 and L8. H3 and H7, which exist only in the simulation. The second check's `forced-lost-move`, `forced-twin`, `former-voters`, `half-down`, `ts-outage` and `spring`, and its scripts for records, for closing, and for the real 0.2.0.
A sole voter's snapshot with no witness in reach. Delayed or reordered packets, as the kernel lacked `netem`. Kotlin, real losses of power, and anything that takes over a few minutes.
