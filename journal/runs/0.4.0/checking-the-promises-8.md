# Checking the promises an eighth time

Do the [65 promises](../../../docs/promises.md) hold after the changes since `d922c123`? Leaders now decide ahead of a second thread, attempts travel in bundles, and restarts leave tokens. Indexes, computed updates, leases, continuous backups, splits and HTTP are new.
[The first check](../0.3.0/checking-the-promises.md) describes the method.

Somebody who wrote none of that code made 66 runs, 46 of them starting with one data group. Every server and client was a process of its own. Three or four runs went at a time, on four saturated cores.
Most had 30 to 60 s of faults, which is time for only a few.

**No run lost a confirmed commit, or gave a wrong read.** [Some runs](#the-other-runs) were judged broken, or did not finish, through faults of the checker. Three bugs were found by reading the code and then trying small cases, and all are fixed:

- [An import dropped rows of a table as titles](../../bugs/an-import-drops-rows-as-titles.md), and reported success.
- [A backup with old duplicates could not be restored](../../bugs/old-duplicates-stop-a-restore.md) into several groups.
- [A renamed field was returned under its stored name](../../bugs/a-renamed-field-is-returned-under-its-stored-name.md). The checker's author wrote that fix, and nobody else has read it.

The last two lay between features that had been written at the same time.

## Changes to the checker

[The patch](checking-the-promises-8.patch) takes the place of the seventh's, and applies with `patch -p1` in the folder of the original `check.py`. The judge is unchanged. `features` needs Node, and `TYPESCRIPT_CLIENT` must name the built client's `dist/index.js`.

| New scenario | What it does and demands |
|---|---|
| `features` | Three Java processes, one in TypeScript and one over HTTP use open and unopened shares, computed updates, two indexes, leases, the feed and the past. A continuous backup is killed now and then. From seed 9000 on, ballast runs too |
| `planned` | Planned stops beside a lost server, disks with used restart tokens while the last voter is out of reach, and gateways that stop during elections. From seed 9000 on, a spare replaces a store, which then returns |
| `new-indexes` | Three writers race for each value from the moment that a new unique index first answers, also in new shares, while leaders fail. At most one may win |
| `floods` | Bursts of 4,000 rewrites meet failing leaders. The counts must rise by exactly the number of commits |
| `splits` | Data fills small heaps until the group splits, and faults strike during the moves |
| `churn` | Shares are deleted and made again while a continuous backup and all servers come and go. Ten times of day must restore to what was confirmed by then |

`features` has a judge of its own, which replays the clients' bodies in the order of the feed. Each read, returned value, `before` and `after` must equal the replay. A lookup must fit some moment of its call, and so must a denial as a duplicate.
Lost runs and past snapshots must fit their times, live feeds must equal the final one, and three restores must equal the replay. Eight changes to a record were all caught: a gap and a repeat in the feed, a lost event, a wrong result, a stale fetch, a missing match, a commit that nobody was told of, and a second holder of a lease.

## Runs that broke no row

Each is given with its seed, and with its first number of data groups in brackets.

| Commit | One group | Several groups |
|---|---|---|
| `584ea392` | `hot` 8201, `leaders` 8201, `features` 8200, `planned` 8201, `features` 8202 |  |
| `082371a4` | `planned` 9001, `feeders` 8201, `disks` 8201 | `processes` 8201 (4) |
| `7e36a058` | `splits` 8201, `power` 8201, `mild` 8201, `features` 9000 | `hot` 8202 (4) |
| `3a3b4cfd` | `features` 8209, `features` 8207, `shared-ids` 8201, `upgrade` 8201, `recovery` 8201, `names` 8201, `forgetting` 8201, `backup` 8201 | `features` 8205 (3), `merge` 8201 (4) |
| `06ff648d` | `rollback` 8201, `new-indexes` 8201, `wakeups` 8201, `cold-start` 8201, `churn` 8201, `damage` 8201, `hot` 8203 | `churn` 8202 (3), `planned` 8202 (3), `features` 9003 (3) |
| `904c264c` | `floods` 8201, `feeders` 8202, `unsynced-leader` 8201, `network` 8201, `callers` 8201, `large` 8201, `clocks` 8201, `twins` 8202, `five` 8201 | `floods` 8202 (3), `new-indexes` 8202 (3), `features` 9002 (3) |
| `8be1b252` | `growth` 8201 | `real-time` 8201 (3), `halves` 8201 (4), `features` 8212 (3), `planned` 9101 (3) |
| `4aa2f58b` | `features` 9004, `leaders` 8202, `floods` 8203, `hot` 8204, `splits` 8202, `power` 8202, `planned` 8203 | `mixed` 8201 (4) |

The benchmark's own checks found no violation in 10 runs of `moves` and `storm`, with a killed, frozen or slow leader, an empty follower, or a restart of all servers. Beside other runs, two such restarts did not get back to normal before the load ended. On the same four cores without those, the stall was 7.5 s, and the rate then 36,000 commits a second.

These were tried by hand on one server, and were right:

- A file with odd values of most types came out of an export as it had gone in. Plain numbers with a fraction are rounded to floats.
- A continuous backup refused to go on after its cluster's volume had been rolled back.
- A token got nothing beyond its rights from lookups, duplicates, the past, exports or HTTP. A revoked one was refused on a kept connection and after a crash, and its stream got no more commits.
- A page showed no pending write of a body that threw or waited.

## The other runs

| Commit | Run | Verdict | Why |
|---|---|---|---|
| `584ea392`, `082371a4` | `features` 8201 and 8203 (3) | Row 23 | The new judge was wrong. It stopped at a false guard in another group, before the write that was the duplicate. Judged again, no row broke |
| `082371a4` | `features` 8204 (1) | Row 15 | The script's TypeScript watcher began with an empty mirror of a share that had objects. Nothing else was wrong |
| `7e36a058` | `features` 9000 (1) and 8205 (3) | Not finished | The script called a method that does not exist, so the last calls were never resolved. Both seeds were run again |
| `4aa2f58b` | `features` 8213 (3) | Not finished | The script killed the backup before its first base, and then asked for a moment before the next. That was rightly refused. The replay had broken no row |
| `904c264c` | `planned` 9002 (3) | Row 36 | As in [the seventh check](checking-the-promises-7.md#the-other-runs), an entry came out of doubt with no `before()`, by a commit with the very next time after the view. The guide allows that, and the judge was left as it is. Also, while the clocks ran ten times as fast, the script saw no spare take over all three groups. That was not traced. With true clocks, in seed 9101, it took 200 s |

## Are the changed tests as strict?

Each page in [changed-tests](../../changed-tests) that changed since `d922c123` now begins with a verdict, and [one more](../../changed-tests/found-unlisted.md) has the changes that no page had listed. No seed was changed, and no oracle of safety was weakened. These were eased:

| Test | How |
|---|---|
| `Disaster` | A stop has 18 s, where it had 5, after two seeds failed. The cause was not traced |
| `FailoverTest.eachServerRestartsOnPurpose` | After it failed, it waits until the leads have gone back. That wait of 34 ms is now held only to the limit of 150 |
| `IndexAudit` | After it failed, it waits for the index's first answer, as the documents already said |
| The simulation's forger | After a seed failed, it stops with its application |
| `FeedAudit` | After a seed failed, it waits for the rivals' transactions to end |
| `BestLeaderTest` | It waits 22 to 30 s longer, as the system does |
| `LimitsTest.inventedOriginsRunOut...` | An attempt must not be refused, where it had to be sent |
| Three expected failures | They now demand what the system does: beside a lost server after a crash, with a store that cannot catch up, and for an id beside a lost group |

## Not checked

Rows 53 to 58 and 62 to 65, browsers and Spring. Faults on a secured cluster, but for two benchmarks. Rolling upgrades, the chart, and an interrupted import. The feed at the edge of its retention, and after a recovery with loss.

Rates stayed at a few thousand commits a second, but for four benchmarks at 9,000 to 28,000. Nothing shows whether the sockets' thread took over any writes. No run aimed at a lead or a replica that moves for its round trips, or at a split for load.
