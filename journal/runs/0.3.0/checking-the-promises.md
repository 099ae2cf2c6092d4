# Checking the promises

Which of the [65 promises](../../../docs/promises.md) does the running system keep, after the fixes for the [first audit's bugs](../../bugs/README.md)?

Somebody who wrote none of the code checked five commits as the fixes arrived: `db051b14`, `39d5841c`, `b5c96ab4`, `91353fba` and `02599950`, in that order. Nothing later was checked.
Every server and client was a process of its own, on eight cores of one busy machine, with up to three runs at a time. Every run is listed here, and none was repeated to make it pass.

## What was broken

| Rows | What the clients saw | Where | Bug |
|---|---|---|---|
| 2, 4, 5, 9, 39 | Server 1 was down, and the server with the newest data was out of reach. Servers 2 and 3 came back, one from a volume's snapshot and one from a snapshot or empty. A committed transaction then read a value older than a confirmed one. Once the fourth server was heard, all stopped and named the two histories | `db051b14`, `b5c96ab4` | [Partly fixed](../../bugs/old-copies-start-a-stopped-group.md), and [the same with former voters](../../bugs/former-voters-revive-a-group.md) |
| 10 | Without any fault, a third process saw a commit without an earlier one that had returned: in 889 of 1,014 pairs beside a hot object, and now and then in ordinary loads | All but `91353fba` | [Open](../../bugs/views-against-real-time.md) |
| 41 | A process whose five gateways were cut from the stores committed nothing for all 25 s, although it could reach the stores | `db051b14` | [Open](../../bugs/slow-search-for-a-reachable-server.md) |
| 41 | While one server was cut off, one call of 3,144 was refused as overloaded after 168 ms. The cores were starved, but the call had nearly all of its deadline left | `db051b14` | Probably [this one](../../bugs/refusals-outlast-their-cause.md), which is open. The cause is not proven |
| 42 | After a slow spell had ended, most processes were still refused for their origins | `b5c96ab4` | [Open](../../bugs/origins-run-out.md) |
| 63 | A megabyte of requests for turns held up a writer of another share for 4.2 s | `39d5841c` | [Partly fixed](../../bugs/requests-for-turns-freeze-a-leader.md) |
| 63 | A token without rights filled the ledgers by resolving ids, and the cluster then refused every write | `39d5841c` | [Mended](../../bugs/ledgers-are-not-counted.md). The same attack failed no call on `91353fba` |
| 56 | A counter wrapped around, and TypeScript cut a long label in silence | `db051b14` | Mended. Both were refused on `b5c96ab4` |

## The recorded runs

A checker that is not in this repository gave each process a network namespace, so that cuts dropped real packets. Its clients recorded all that they sent and got back. Its judge replayed the commits in the order of their times,
and held every read against that. In 110 runs it judged 391,040 commits. A run is named by its scenario and its seed. Seeds below 10 are those that first showed a bug, and the others are new.

The checker was changed in three ways, because the product had changed on purpose:

- A watcher is now given [a share that was closed and opened again](../../bugs/watcher-misses-a-reopened-share.md) whole. The judge demands just that, and only after a recorded close. It still catches each of 18 facts that were changed in a record.
- A server now notices a copied folder, which made the old disks too easy. So an old disk is made to look like a volume's snapshot. A seed with a `c` used plain copies.
- A move now waits for a voter that is down. `old-voters` goes on with its attack after 10 s, and the new `former-voters` reaches the old state by two moves that are allowed.

Also new are `forced-loss` (a force under a gateway and a process that have seen what was lost), `swapped` (servers on each other's folders), `stand-ins` (replaced servers wake under load) and `slow-link` (256 kbit/s).

These runs broke no row but 10, which 29 of all the runs broke:

| Commit | Scenarios and seeds |
|---|---|
| `db051b14` | `twins` 1 and 102, `calm` 102, `late-remove` 1, `late-move` 1, `late-create` 1, `lost-denial` 1, `old-ids` 1, `sole-voter` 1c and 1, `mixed` 101c, `disks` 101c, `network` 101, `processes` 101, `damage` 101, `power` 101, `names` 101, `mild` 101, `five` 101, `clocks` 101, `rolling` 101, `shared-ids` 101, `backup` 101, `expiry` 102, `large` 101, `hot` 101, `gone-for-good` 101 and 102, `stale-guard` 1, `late-delete` 101, `repeated-delete` 101, `directory-down` 101, `lone-leap` 101 and 102, `outage-ids` 101, `wakeups` 101, `expired-resend` 101, `crowd` 101, `balancer` 101, `former-voters` 1c, `slow-link` 101 |
| `39d5841c` | `forced-loss` 101 and 102, `swapped` 101, `stand-ins` 101 |
| `b5c96ab4` | `mixed` 202, `disks` 201, `five` 201, `rolling` 201, `damage` 201, `names` 201, `old-voters` 4, `late-remove` 102, `former-voters` 11, `late-move` 102, `late-create` 102, `lost-denial` 101, `old-ids` 102 |
| `91353fba` | `sole-voter` 101, `stale-guard` 101, `shared-ids` 203, `power` 201, `late-delete` 103, `late-create` 1, `repeated-delete` 102, `forced-loss` 201, `gone-for-good` 202, `stand-ins` 202 |
| `02599950` | `disks` 301, `mixed` 301, `network` 301, `processes` 301, `damage` 301, `power` 301, `forced-loss` 301, `names` 301, `gone-for-good` 302 and 301, `mild` 301, `twins` 301, `late-remove` 301, `five` 301, `rolling` 301, `late-create` 301, `sole-voter` 301, `shared-ids` 301, `clocks` 301, `late-move` 301, `directory-down` 301, `large` 301, `hot` 301, `old-ids` 301, `lost-denial` 301, `late-delete` 301, `repeated-delete` 301, `expiry` 301, `backup` 301, `stand-ins` 301 |

These are the others:

| Commit | Run | Result |
|---|---|---|
| `db051b14` | `real-time` 1 | Broke row 10 |
| `db051b14` | `stranded` 4 | Broke row 41 |
| `db051b14` | `old-voters` 2, `former-voters` 2 | Broke rows 9 and 39, and so 2, 4 and 5. The cluster then stopped, so there was no final read |
| `b5c96ab4` | `old-voters` 1 and 3 | The same |
| `02599950` | `old-voters` 301, with the fourth server in reach | It exposed both snapshots, and the groups stayed stopped. No row was broken, and there was no final read |
| `b5c96ab4` | `old-voters` 2c | The groups stayed stopped and asked for a force. No row was broken, and there was no final read |
| `db051b14` | `old-voters` 1c, 2c and 3c | Did not finish, as they waited for the move that is now held back. They were run before the checker was changed |
| `db051b14` | `calm` 101 | Row 36 was reported for reopened shares, before the judge was changed |

## Audit and torture

| Commit | `hawser` | Result |
|---|---|---|
| `db051b14` | `audit --seed 901 --duration 2m --typescript client/typescript --moves --backups` | Kept, in 28,219 commits |
| `db051b14` | `torture --seed 902 --duration 90s` | No anomaly in 8,636 commits |
| `db051b14` | `audit --seed 903 --duration 90s --secure --storm 400` | **One call failed** while a server was cut off (row 41). All else was kept, in 14,417 commits |
| `b5c96ab4` | `audit --seed 904 --duration 90s --typescript client/typescript --moves --faults LOSE_MAJORITY,EMPTY_DISK,OLD_DISK,POWER_CUT_AND_OLD_DISK,SHATTER` | Kept, in 15,789 commits |
| `b5c96ab4` | `torture --seed 905 --duration 90s --changes --servers 6 --zones 3` | No anomaly in 6,388 commits |
| `91353fba` | `audit --seed 906 --duration 90s` | Kept, in 20,299 commits |
| `02599950` | `audit --seed 907 --duration 2m --typescript client/typescript --moves --backups` | Kept, in 18,360 commits |

## Scripted runs

These used the public API of both clients, the command line, and raw connections. The ids are those that the pages of the [bugs](../../bugs/README.md) give under "Reports".

| What | Commit | Result |
|---|---|---|
| Closing, limits, versions, 1,500 records through both clients, unknown fields, long transactions, web pages, garbage | `db051b14` | Row 56 was broken twice. The checks of web pages, of TypeScript's watchers and of living servers were faulty, and showed nothing |
| The same, with those checks mended | `b5c96ab4`, `02599950` | All 96 checks passed on both |
| A full heap, and a flood of 150,000 calls | `db051b14` | Every outcome agreed with the data, and no server ended |
| Rights, bad and expired tokens, foreign servers, garbage under TLS | `db051b14`, `b5c96ab4`, `91353fba` twice | Rights and tokens were enforced in all four. The first run's garbage and its count of servers were faulty. In the second and third the added servers did not start in time, as their heaps were too large. The last passed all checks |
| A backup by the real 0.2.0 (`1817023`) with 36,179 objects, and each release against the other's folders, clients and backups | `db051b14` twice, `91353fba`, `02599950` | The restored contents were equal each time. The first run compared a line of the log too, and gave two servers too little time to start. The other three passed all 10 checks |
| T1 to T15, in Node and Chromium | `39d5841c` | None shows |
| X1 to X12 | `39d5841c` | X7 showed. X4, X6, X8 and X11 could not run, as their raw client knew no tickets, and the run was ended there. The others do not show |
| X4, X6, X8, X11 and X13 to X20, with tickets | `39d5841c` | X13 shows. X19 could not run, and does not show on `b5c96ab4`. The others do not show |
| X7 for 70 s, beside an honest writer | `39d5841c`, `91353fba` | It stopped all writes on the first, and none on the second |
| H1, H2, H4, H5 and H6 | `b5c96ab4` | None shows |
| L1, L3, L4 and L7 | `b5c96ab4` | L7 shows, and the others do not |

## Each promise

"Kept" means that no run above broke it, apart from the runs with snapshots of most disks. It does not clear a row of the [open bugs](../../bugs/README.md), most of which these runs do not provoke.

| Row | Promise | Result | By what |
|---|---|---|---|
| 1 | Durable before it is reported | kept | `power`: syncs hang, and unsynced writes are lost |
| 2 | Never lost | **broken** | With snapshots of disks; kept under all other faults |
| 3 | All servers stop at once | kept | `disks`, `power`, `processes` |
| 4 | An old or empty disk catches up | **broken** | As 2; kept for a minority in `disks`, `five` and `rolling` |
| 5 | A group that may have lost commits stays stopped | **broken** | As 2; kept with plain copies, and in `forced-loss` and `sole-voter` |
| 6 | A stand-in loses nothing | kept | `gone-for-good`, `stand-ins` |
| 7 | A bad disk on a minority | kept | `damage`, `power` |
| 8 | Serializable | kept | The replay |
| 9 | Strictly so | **broken** | As 2 |
| 10 | Views respect real time | **broken** | `real-time`, and many loads |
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
| 25 | Resolves, and does not expire early | kept | `expiry`, `outage-ids` |
| 26 | One writer for an id | kept | `shared-ids` |
| 27 | A stored id can be used | kept | `old-ids`, `outage-ids`, `lone-leap` |
| 28 | No part of a commit | kept | The replay, T1 |
| 29 | A snapshot is exactly a prefix | kept | The replay |
| 30 | Never backwards | kept | Every look at a view |
| 31 | Reads while cut off | kept | `network` |
| 32 | The age never understates | kept | Every snapshot, `clocks` |
| 33 | Refused while cut off | kept | `network` |
| 34 | Copies catch up | kept | The end of every load |
| 35 | A lost group takes only its shares | kept | `directory-down`, lost groups in the loads |
| 36 | Watchers | kept | Every load |
| 37 | Nothing after a close | kept | The script, 60 times in each client |
| 38 | Indexes, live queries, `awaitChange` | kept | `wakeups`, every snapshot |
| 39 | An open is current | **broken** | As 2 |
| 40 | Faults cost no right answer | **broken** | Only through rows 10 and 41 |
| 41 | A minority fails no transaction | **broken** | `stranded`, and one call in an audit; kept in `mild` |
| 42 | Recovers, and does not crash | **broken** | L7; no process crashed in any run |
| 43 | Clocks need not agree | kept | `clocks`, `lone-leap` |
| 44 | Planned changes | kept | Moves in the loads, `balancer`, audit and torture |
| 45 | Admin commands | kept | `late-remove`, `late-move` |
| 46 | A deletion is final | kept | `names`, `late-create` |
| 47 | One delete, one share | kept | `late-delete`, `repeated-delete` |
| 48 | The directory tells the truth | kept | `names`, `late-create` |
| 49 | Twins | kept | `twins`, `stand-ins` |
| 50 | An old client is refused | kept | `backup`, `forced-loss` |
| 51 | Backups | kept | `backup`, the audit, the backup by 0.2.0 |
| 52 | `/ready` and `status` | kept | `rolling`, H1, H5, H6 |
| 53 | 400 writers | kept | `crowd`, the audit |
| 54 | No pileup | kept | L1, X11, frozen clients with small heaps |
| 55 | Overload and a full heap | kept | The script, the audit, L4, X8 |
| 56 | Limits | **broken**, and then kept | The script, on `db051b14` and `b5c96ab4` |
| 57 | Long transactions and slow links | kept | The script, `slow-link`, the audit |
| 58 | The whole port's load | not exercised | One machine cannot show it |
| 59 | What is put is what is read | kept | The script, L3 |
| 60 | TypeScript and Spring | kept by TypeScript | Three audits, the script, T1 to T15. Spring was not exercised |
| 61 | Rights | kept | The script in both clients, the audit, X17, X18 |
| 62 | Only servers pass as servers | kept | The script. A certificate of the right authority without the server's name was not tried |
| 63 | A hostile connection | **broken** | X13, and X7 before it was mended |
| 64 | Other formats are refused | kept | 0.2.0 and this release against each other |
| 65 | Java, and a log for each share | not exercised | A record cannot show it |

## Not checked

The benchmark `peak` under faults, gateways that are short of processor time (L5 and L6), L2, L8, L9, Spring, Kotlin, delayed or reordered packets, real losses of power, and anything that takes over a few minutes.
