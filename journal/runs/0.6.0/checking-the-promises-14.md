# Checking the old and the new promises of 0.6.0 in one record

Somebody who wrote none of the product's code read the late repairs, and ran `a3e8d30a`, `22221744` and `0d0d4a77`. **No record that could be judged broke a promise of safety. No run held 10,000 commits a second,** as the machine's load was 130 to 420 on 32 cores. So these runs say nothing of speed, and little of which calls should fail.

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

## The runs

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

## What no record covers

- **Prepared, but not judged here:** rows 4 to 7, 12, 26, 27, 35, 38, 43, 49, 52 and 72, and that rows 41, 44 and 74 fail no call at full load.
- **Not in this record at all:** rows 22, 54 to 59, 61 to 65 and 77 to 79, quotas of rates, colocations, a secured cluster, and more than twelve stores, where only some are keepers.

## The reading

We found no way to break `8e845df6`, `98d50872`, `ccccc72e`, `7d1a982e`, `ece6186c`, `fd3eb7b4`, `a7c4441b`, `a5a3519a`, `5bee90e9`, `2832feb3`, `7a114427`, `d0195007` or `5a70aff4`. They got no trials of their own, beyond the runs above and [the tests](../../changed-tests/second-reading-of-late-repairs.md).

A client once logged a failed dial as "failed: null: /ADDRESS". We left that.
