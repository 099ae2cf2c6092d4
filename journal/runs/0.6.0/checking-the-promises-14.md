# Checking the old and the new promises of 0.6.0 in one record

**No record broke a promise of safety.** [The last check](#the-last-check) ran on `a5540f09`, after the last change of the product, at 10,700 to 10,900 commits a second. Two calls of Python failed while a server was frozen, which row 41 forbids.

## The method

It is that of [the twelfth check](checking-the-promises-12.md), with its hot key. These users are new, and run beside the load.

| User | What the judge demands |
|---|---|
| Python, and so HTTP's watch and commit | Its swaps fit the one order. Each copy equals the replay at its time, but may have commits of the next microsecond, as the manual allows. The judge does not ask whether those are whole |
| Tables in Java and TypeScript | A page, the size and a sum equal a scan of the same snapshot, in Java also of an older one |
| A continuous backup | Its last moment and a random one restore to the replay. `changes --from` gives the feed's commits in the feed's order |
| Backups, exports and listings over HTTP | Each is of one moment, which has all that was confirmed before it began |
| A quota of size and of shares | It is never passed, refuses only what would pass it, and a refusal writes nothing |
| `archive` under two writers | The file has just the confirmed commits, and the share is gone |
| An import of that file and 20,000 more entries | A reader never sees a part of the closed share, and in the end it equals the file |

The judge caught each of 21 faults that we planted in a record, among them one in Python's copy, a restore, an export and a listing. The checks of tables, quotas, archives and imports have had no such trial.

## The last check

Somebody who wrote none of the product's code ran it on 32 cores, beside other work. Each server was a store and a gateway, and each group had three replicas. About 11,000 calls a second were offered, and 2,000 in the upgrade. About one commit in twenty changes nothing. The rate is that of the median second from the first fault on.

| Stores, groups | Faults | Commits | A second | Failed calls of Java and TypeScript with the default deadline |
|---|---|---|---|---|
| 3, 1 | The leader is killed, frozen, cut off, drained and loses power. A follower is wiped. All lose power | 1,550,072 | 10,842 | 74,593, all when all lost power |
| 3, 3 | A leader is killed and frozen. A share moves under a fault. All lose power. While clocks leap, a keeper gets an old disk, is cut off and is wiped | 1,651,873 | 10,688 | 119,773, all when all lost power |
| 6, 1 | A gateway is killed. A store is frozen and one is cut off. The leader's disk hangs, and a leader is stopped. A client pauses, and all clients are cut off. Two stores lose power, and one is wiped | 1,695,814 | 10,884 | 29,529, all when the clients were cut off |
| 6, 3 | A leader is cut off, loses power and is drained. A share moves under a fault. While clocks leap, keepers are killed and wiped. All lose power | 1,727,784 | 10,779 | 95,964, all when all lost power |
| 6, 3 | A rolling upgrade from 0.5.0 in which one server goes back. Then keepers are killed and get old disks | 403,124 | 2,098 | None |

With three stores and one group, the loss of the leader stopped commits for at most 0.6 s. A power cut of all stopped them for 6.3 to 9.8 s. All was well within 23 s of each fault's end, so the servers that stayed behind in [the earlier runs](#the-earlier-runs) were probably only starved.

Twenty-one small scenarios also kept every promise, one of them only after a repair of its own (see below). They ran far below that rate, and have mixed faults, recoveries, cold starts, rollbacks, damaged files, twins, reused names and ids, leaping clocks, a lost directory, merges, leases, restores and imports.

- **Judged and kept:** rows 1 to 21, 23 to 40, 42 to 53, 60 (TypeScript), 66 to 76, and all that the table of users demands. Row 41 was kept for Java and TypeScript.
- **Not judged:** rows 22, 54 to 59, 61 to 65 and 77 to 79, the Spring starter, quotas of rates, colocations, a secured cluster, and more than twelve stores, where only some are keepers. No upgrade ran at full load. The signals that should have interrupted imports came after their last write, so only a failover interrupted one.

### What we traced

| Sign | Whose | Cause |
|---|---|---|
| Two calls of Python ended as `Unavailable` after 8 s, with nothing written | The product's | Their gateway was frozen for 5 s, which is just how long Python bears silence. So its copy stayed there, stood still, and was still 2.4 s behind when the calls gave up. They probably kept reading stale values. The judge does not count Python's failures, so we read them by hand. This is not mended |
| Row 70: a lease ended once | The judge's | Its holder had been cut off from all servers for 3.04 s, and its time to live was 3 s. The manual says that it ends then, but the judge counts every end |
| Rows 25 and 29 in the scenario of imports | The scenario's | Its writer dropped a field, which was rightly refused, and the record broke off with calls unresolved. One of those was the delete that the snapshot showed. With `overwrite`, two seeds kept every row |

## The earlier runs

Another reader ran `a3e8d30a`, `22221744` and `0d0d4a77`. None of these runs held 10,000 commits a second, as the machine's load was 130 to 420 on 32 cores. So they say nothing of speed, and little of which calls should fail.

| Build | Stores, groups | Faults | Commits | A second | Failed calls with the default deadline |
|---|---|---|---|---|---|
| 0.5.0 to `a3e8d30a` | 3, 1 | A rolling upgrade in which one server goes back. Leaders are killed and drained | 576,201 | 3,000 | None |
| 0.5.0 to `a3e8d30a` | 6, 3 | The same with some kills in place of stops. Then two keepers and a leader are killed | 828,654 | 2,100 | 18,776 |
| 0.5.0 to `22221744`, with all stores as keepers | 6, 3 | A rolling upgrade in which one server goes back. A leader is killed | 513,257 | 1,900 | 234,132, on cores that it shared with the next run |
| `22221744` | 3, 1 | The leader is killed, frozen, cut off, drained and loses power. All lose power | 642,863 | 800 to 7,300, of 11,000 offered | 1.5 million, in an overload from the start |
| `0d0d4a77` | 3, 3 | A leader is killed | 15,820 | 200, on one core | 3,606 |

Each upgrade had Java clients of both releases, also on the hot key, two indexes, a consumer of 0.5.0, a lease, and 0.5.0's continuous backup, which this release then continued. The users that need 0.6.0 began after the switch.

In the second run, most failures were refusals of a cold client with a backlog. But twice a group took no commits for about 4 s with no election, each time a few seconds after its lead had moved. We suspect the machine's disk, and did not prove it. At its end, a restarted server was still far behind after 75 s, which row 42 forbids. That server had taken 22 s to start.

Three more runs with six or seven stores gave no verdict, as clients timed out before the record was whole. Two of them had about one core, and their restarted servers did not catch up in 75 s either.

Small scenarios of 25 s kept every promise on `a3e8d30a`: all faults mixed, reused names, a restore under old clients, races of ids over HTTP, leases, and interrupted imports. A late move did on `22221744`. The others starved.

## The reading

The other reader found no way to break `8e845df6`, `98d50872`, `ccccc72e`, `7d1a982e`, `ece6186c`, `fd3eb7b4`, `a7c4441b`, `a5a3519a`, `5bee90e9`, `2832feb3`, `7a114427`, `d0195007` or `5a70aff4`. They got no trials of their own, beyond the runs above and [the tests](../../changed-tests/second-reading-of-late-repairs.md).

A client once logged a failed dial as "failed: null: /ADDRESS". We left that.
