# Checking the promises a sixth time

Does 0.4.0 keep the [65 promises](../../../docs/promises.md), with its recovery, its set of stores, its witnesses and its log of effects? [The first check](../0.3.0/checking-the-promises.md) describes the method, and [verification](../../../docs/verification.md) has the result for each row.

Somebody who wrote none of the code checked each change of protocol soon after it was made. Every server and client was a process of its own. Three or four runs went at a time, on eight cores of a machine whose load average was 40 to 176 for 32 cores.
Most loads had 15 to 60 s of faults, which is time for only a few. All 132 runs are listed here.

**No confirmed commit was lost and no read was wrong within the fault model. But the report of a recovery with loss is incomplete.** No call missed its deadline by more than the 2 s of grace, so no lateness had to be blamed on the load.

## What was found

| Finding | Rows | State |
|---|---|---|
| Since delivered outcomes are forgotten (`cee68c57`), a recovery with loss names only some torn commits. Before, it named all 242. The shares that lack such a commit were always closed, but a share with its other half could stay open and unnamed | 5, 16 | [Open](../../bugs/a-recovery-names-only-some-torn-commits.md) |
| A client that had moved over to a recovered cluster closed for good at its next cut, if its only given address was an old gateway that ran on | 34, 42 | Fixed in `b4b99d80`, and both runs were repeated |
| The replicas of a group count as each other's witnesses. With five stores, three that were rolled back together served an old state until the other two started, and then stopped. With six stores they wait | 2, 4 | This is [the edge](../../../docs/promises.md#the-edge-of-the-fault-model). `rollback` now has six stores for that case |
| 0.7 s after the stores were cut in halves, a transaction that only read one share began, and was confirmed. What it read was current | 35 | Open, and harmless. The row says that nothing commits, and the judge holds it to that |
| With 16 threads on one hot object and no fault, 2,353 calls with deadlines of up to 2 s were refused as overloaded in 70 s, and `status` named an overload throughout | 42 | It came with `3b15ee95`. After `b9618ae0` the same seed had 197 such refusals, with faults, and `status` still named an overload at times |

## Changes to the checker

[The seventh check's patch](checking-the-promises-7.patch) includes these changes, and applies with `patch -p1` in the folder of `check.py`, as it was before this check. `--groups` overrides a scenario's number of data groups, and `--release` names the distribution that `upgrade` starts from.

- **Stricter.** A commit with an earlier time than one that had returned before it began now breaks row 10, even if no view showed it. Nothing may commit while the stores are cut in halves, after a cold start with a lost disk, or once a last backup has returned.
- **As the promises now allow.** An id that the library made may resolve as expired after its call has ended in anything but an unknown. A cold start with a lost disk may need a recovery, which must then say that nothing is lost.
- **Otherwise.** An insert into a list first removes its id. Waits for a healthy `status` count an overload and go on, as the record has those refusals. Calls to a group that is stopped for good need not resolve.
- A rollback keeps the log's time of birth, as a volume's snapshot does. A plain copy is noticed without any witness, and so proves nothing about witnesses.

The doctor has three more cases. All 21 were caught, on the record of `calm`.

| New scenario | What it does and demands |
|---|---|
| `recovery` | Recovers under load without one store, which is dead, frozen or runs on. The same clients go on, are then left with the old servers alone, and are judged as one history |
| `cold-start` | All stores stop and one disk is lost. `status` must say to recover |
| `recovery-with-loss` | Seals too few folders, some of which lag. Every commit leaves a mark in each of its shares. The report must allow each missing mark and name each torn commit, each share must equal the replay of its marks, and old clients must be refused |
| `rollback` | Rolls back all volumes of a group while a client, a gateway or a late store remembers. The stop must outlast the witness and a restart, and `recover` must ask to accept a loss |
| `halves` | Cuts the stores in halves while clocks leap, and while stores are added, removed and restarted |
| `growth` | Grows from one group to three amid a fault and leaping clocks, with a gateway that hears of it late |
| `last-backup` | Takes last backups under load and faults. Each must restore to exactly the last state |
| `upgrade` | Stops 0.3.0 under load with unknown outcomes. This build starts on its folders, is killed in that start or recovers from them, and resolves the unknowns |
| `leaders` | Stalls, flaps and kills a leader that has decided more than it has committed. Seeds from 8000 have 240 writers |
| `forgetting` | Holds attempts back in gateways and kills clients, while delivered outcomes are forgotten. Unknowns are resolved only at the end |

## Runs that broke no row

These 110 runs made about 554,000 commits. Each is given with its seed, and with its first number of data groups in brackets.

| Commit | One group | Several groups |
|---|---|---|
| `fb7654ff` | `calm` 7001, `network` 7001, `upgrade` 7002, `rollback` 7002, `rollback` 7001, `disks` 7001 | `upgrade` 7001 (3), `halves` 7001 (4), `recovery-with-loss` 7002 (4), `growth` 7001 (1 to 3), `last-backup` 7001 (3), `recovery-with-loss` 7001 (4), `upgrade` 7003 (3), `processes` 7001 (4), `rollback` 7002 (3), `mixed` 7001 (4) |
| `97ffac6f` | `rollback` 7003, `cold-start` 7002, `gone-for-good` 7002, `twins` 7001, `power` 7001, `shared-ids` 7001, `hot` 7001, `names` 7002, `mild` 7001, `recovery-with-loss` 7006 | `clocks` 7001 (4), `gone-for-good` 7001 (3), `sole-voter` 7001 (2), `growth` 7002 (1 to 3), `growth` 7003 (1 to 3), `damage` 7001 (3), `five` 7001 (2), `halves` 7003 (4), `recovery-with-loss` 7004 (4), `mild` 7002 (4) |
| `d298e1c0` | `old-voters` 1, `recovery` 7002, `old-voters` 4, `last-backup` 7002, `late-create` 7001, `lone-leap` 7001, `outage-ids` 7001, `large` 7001 | `recovery` 7001 (3), `backup` 7001 (3), `expiry` 7002 (3), `stale-guard` 7001 (2), `lost-denial` 7001 (2), `old-ids` 7001 (1 to 2), `late-delete` 7001 (2), `late-move` 7001 (2), `late-remove` 7001 (2), `directory-down` 7001 (4), `rolling` 7001 (3) |
| `654d39da` | `leaders` 7001, `hot` 7003, `upgrade` 7005, `wakeups` 7001 | `leaders` 7002 (2), `upgrade` 7004 (3), `shared-ids` 7003 (3), `recovery` 7003 (3), `names` 7003 (3) |
| `eb15c17f` | `expired-resend` 7001, `stranded` 1, `crowd` 7001 | `balancer` 7001 (2), `real-time` 7001 (3), `rollback` 7002 (3), `rollback` 7001 (3), `rollback` 7003 (3), `recovery-with-loss` 7008 (4) |
| `27ae932b` | `leaders` 7003, `mixed` 7002 | `hot` 7002 (4), `disks` 7002 (3), `power` 7002 (3), `growth` 7004 (1 to 3), `cold-start` 7003 (3), `halves` 7004 (4) |
| `b9618ae0` |  | `hot` 7002 (4), `names` 7004 (3) |
| `cee68c57` | `expiry` 7003 | `expired-resend` 7002 (3), `leaders` 7004 (2), `recovery-with-loss` 7010 (4), `forgetting` 7003 (3) |
| `3bed05ac` | `leaders` 8001, `leaders` 7005, `power` 7003, `shared-ids` 7007 | `recovery` 7005 (3), `leaders` 8002 (2), `upgrade` 7010 (3), `halves` 7005 (4), `growth` 7005 (1 to 3) |
| `49ff34d6` | `forgetting` 7004, `cold-start` 7004, `hot` 7004, `rollback` 7002, `upgrade` 7011, `mild` 7003, `leaders` 8003, `recovery` 7006 | `last-backup` 7003 (3), `disks` 7003 (3), `names` 7005 (3), `mixed` 7003 (4), `network` 7002 (4) |

## The other runs

A run that did not finish has no verdict, as its last calls were never resolved.

| Commit | Run | Verdict | Why |
|---|---|---|---|
| `fb7654ff` | `rollback` 7003 (1) | Rows 8, 15, 29 | The edge of the fault model, with five stores |
| `fb7654ff` | `clocks` 7001 (4) | Rows 34, 36, 42 | Clients could not yet move over, and closed after a recovery |
| `fb7654ff` | `rollback` 7003 (3) | Rows 15, 29 | The same |
| `fb7654ff` | `cold-start` 7001 (3) | Rows 34, 42 | The same |
| `97ffac6f` | `recovery` 7001 (3) | Rows 34, 36, 42 | An old gateway closed a client that had moved over |
| `97ffac6f` | `recovery` 7002 (1) | Rows 34, 36, 42 | The same |
| `97ffac6f` | `old-voters` 1 (1) | Did not finish | The script moved a replica while a voter was down, which waits by design. It was rewritten |
| `97ffac6f` | `old-voters` 2 (1) | Did not finish | The same |
| `97ffac6f` | `halves` 7002 (4) | Rows 35 | One transaction that only read was confirmed |
| `97ffac6f` | `names` 7001 (1) | Did not finish | A bug in the new `roll_back`, for a gateway |
| `0.3.0` | `old-voters` 1 (1) | Did not finish | The same on the release |
| `d298e1c0` | `hot` 7002 (4) | Did not finish | `status` named an overload for a minute, so the faults never began |
| `d298e1c0` | `repeated-delete` 7001 (2) | Did not finish | The delete had not taken effect while its answers were cut, so the script got no further. Not traced |
| `0.3.0` | `repeated-delete` 7001 (2) | Did not finish | The same on the release |
| `eb15c17f` | `repeated-delete` 7001 (2) | Did not finish | The same, with the share open in the caller |
| `cee68c57` | `recovery` 7004 (1) | Rows 25 | The judge was wrong: it did not count a body that threw as a delivered outcome. Judged again, no row broke |
| `cee68c57` | `forgetting` 7002 (1) | Rows 25 | The same |
| `cee68c57` | `forgetting` 7001 (3) | Rows 25 | The same |
| `cee68c57` | `shared-ids` 7005 (3) | Rows 25 | The same |
| `cee68c57` | `upgrade` 7007 (3) | Rows 25 | The same |
| `cee68c57` | `recovery-with-loss` 7012 (4) | Rows 16 | 10 of 38 torn commits were not named, and four of those had a share that stayed open |
| `cee68c57` | `recovery-with-loss` 7008 (4) | Rows 16 | 41 of 91 were not named. All shares were closed |

## Not checked

Rows 37 and 54 to 65. TypeScript, browsers, Spring, secured clusters and so the owners of ids, and Kubernetes. Guards on anything but an integer. The audit, torture and `peak`. Faults that last for minutes, and the known bugs.
