# Checking the promises a ninth time

Does release 0.4.0 keep its [promises](../../../docs/promises.md)? This check adds rows 66 to 79 for the new features, and aims first at what [the eighth](checking-the-promises-8.md#not-checked) had left out.
[The first check](../0.3.0/checking-the-promises.md) describes the method.

Somebody who wrote none of the code made 195 runs of 72 scenarios, 106 of them starting with one data group. Every server and client was a process of its own. The protocol was frozen at `c48594fc`, and every scenario but `repeated-delete` ran to its end on that commit or a later one.
Up to seven runs shared ten cores of a machine whose load was 100 to 300. Most had 30 or 40 s of faults, which is time for only a few.

**No run lost a confirmed commit.** Three wrong answers were found, all in ranges, and all are fixed:

| Wrong answer | How it was found |
|---|---|
| The inspector listed only the open collections, and did not throw | By comparing every way to read with a whole copy |
| [A live query whose scan had left its range never ran again](../../bugs/live-queries-misjudge-ranges.md), in both clients | The same comparison, with live queries. It showed in one of two trials |
| Under a pending write, TypeScript took a range for the whole share, so keys outside it looked absent | By reading how the pending view makes its copies. `browser-features` then showed it too |

The replay under faults found none of them. As last time, they lay where two features meet.

**Row 44 was broken once.** In a rolling upgrade on starved cores, a client of `96ddfe8e` with only four threads had two calls refused as overloaded, after 47 and 767 ms of their 10 s. Its other threads' tiny deadlines had faked a trend. `4c5b6b13` no longer counts those.

**Row 71 got a limit.** A recovery with loss can lose a consumer that was created in the lost span. It then starts as a new one, and is not told that it has read commits which are gone. The cluster cannot tell it from a new one, so the recovery's report now warns of that. A consumer that stores its own position is told.

The fix `06ff648d`, which nobody else had read, is right. A returned name may share its place with another field's stored name, but loads and returns use separate arrays, and a field that is only returned is never decoded.

## Changes to the checker

[The patch](checking-the-promises-9.patch) takes the place of the eighth's, and applies with `patch -p1` in the folder of the original `check.py`. The main judge is unchanged.
`TYPESCRIPT_CLIENT` and `OLD_TYPESCRIPT_CLIENT` name built clients' `dist/index.js`, with the repository's `node_modules` linked beside `dist`. `SPRING_SERVICE` names the example's jar. For the rolling scenarios `--release` is `96ddfe8e`, and for `upgrade` it is `444260d4`.

| Scenario | What it does and demands |
|---|---|
| `features` | It now has a Java and a TypeScript process that keep opening and closing overlapping ranges. Each read must fit the replay or throw. One inside a held range must not throw, and one outside all ranges must |
| `rolling-upgrade`, `rolling-features` | One server at a time gets the new build, and the first goes back once. Clients of both releases work on, and new ones hold ranges at old gateways. Odd seeds add a fault to each step |
| `browser-features` | Two pages of Chromium do the work of `features`, and move boxes optimistically. Each render of React must show every box once, and no lost move as confirmed |
| `lead-features` | The leader is stopped for 90 ms in every 150, until the lead moves |
| `split-features`, `busy-split-features` | The group splits for its heap or for its load, and faults strike then. For the second, threads seem to use 1,000 times their processor time |
| `imports` | An import is killed, loses its leader, or is frozen while a second import or a writer overtakes it. The export must equal the file, with that writer's values |
| `http-ids` | Three different commits and a resolve race with one id. Each status is held against the data |
| `leases` | Failovers, moves and recoveries must end no running holder's lease, and a dead holder's must end |
| `feed-edge`, `feed-after-loss` | Consumers lag as far as a small history reaches, or live through a recovery with loss. They get every commit, or an error |
| `restore-at` | A time of day, from a backup that has followed a recovery, goes into a new cluster while the command and a store are killed. Its unique index must hold |
| `spring` | Two instances of the example save with `If-Match`. Each status is held against the feed |
| `churn` | From seed 9000 on, the backup's clock is 20 s wrong |

Six changes to a record were all caught. In each client they took a key from a range's scan and from a watcher's mirror, and made an open stale.

The patch also has four programs for one server. `RangeReads.java` and `range-reads.mjs` compare about 550,000 reads of changing ranges with a whole copy, for four types of key and every kind of collection.
`slow-ranges.mjs` and `SlowRanges.java` open megabytes of ranges through a slow link that broke about 130 times in each trial. Both trials were right.

## Runs that broke no row

These 172 runs recorded about 442,000 commits for the main judge, beside ballast and the scenarios' own. Each is given with its seed, and with its first number of data groups in brackets.

| Commit | One group | Several groups |
|---|---|---|
| `91579e89` | `rolling-features` 8300, `features` 9200, `lead-features` 8301, `features` 8303, `leases` 8300, `spring` 8300, `busy-split-features` 9300 | `features` 8301 (3), `rolling-features` 8301 (3), `http-ids` 8300 (3) |
| `63264941` | `feed-edge` 8300, `split-features` 8300, `feed-after-loss` 8300, `restore-at` 8301, `http-ids` 8301, `split-features` 8301 | `feed-after-loss` 8301 (3), `imports` 8302 (3), `restore-at` 8300 (3), `rolling-upgrade` 8303 (3), `features` 9202 (3), `features` 8307 (3), `features` 8304 (4), `leases` 8301 (3) |
| `7a225ebd` | `floods` 8300, `mild` 8300, `feeders` 8300, `recovery` 8300 | `feed-after-loss` 8302 (3), `restore-at` 8302 (3), `features` 8311 (3) |
| `46f0a6e8` | `features` 9204, `churn` 9000, `hot` 8300, `rolling-features` 8302, `imports` 8303 | `churn` 9001 (3), `browser-features` 8301 (3), `churn` 8300 (3) |
| `c48594fc` | `floods` 8400, `hot` 8400, `leaders` 8400, `features` 9400, `mild` 8400, `feeders` 8400, `power` 8400, `disks` 8400, `network` 8400, `processes` 8400, `mild-feeders` 8400, `feed-edge` 8400, `feed-after-loss` 8400, `rolling-upgrade` 8400, `rolling-features` 8400, `browser-features` 8400, `imports` 8400, `leases` 8400, `spring` 8400, `restore-at` 8400, `recovery` 8400, `shared-ids` 8400, `names` 8400, `forgetting` 8400, `cold-start` 8400, `backup` 8400, `clocks` 8400, `damage` 8400, `large` 8400, `mixed` 8400, `five` 8400, `expiry` 8400 | `floods` 8401 (3), `hot` 8401 (3), `features` 8401 (3), `leaders` 8401 (3), `mild` 8401 (3), `feeders` 8401 (3), `power` 8401 (3), `disks` 8401 (3), `network` 8401 (3), `http-ids` 8302 (3), `processes` 8401 (3), `feed-edge` 8401 (3), `feed-after-loss` 8401 (3), `rolling-upgrade` 8401 (3), `imports` 8401 (3), `rolling-features` 8401 (3), `browser-features` 8401 (3), `leases` 8401 (3), `spring` 8401 (3), `restore-at` 8401 (3), `recovery` 8401 (3), `shared-ids` 8401 (3), `names` 8401 (3), `forgetting` 8401 (3), `cold-start` 8401 (3), `backup` 8401 (3), `damage` 8401 (3), `clocks` 8401 (3), `mixed` 8401 (4), `five` 8401 (3), `large` 8401 (3), `expiry` 8401 (3) |
| `58318b34` | `callers` 8400, `wakeups` 8400, `unsynced-leader` 8400, `new-indexes` 8400, `planned` 8400, `last-backup` 8400, `twins` 8400, `upgrade` 8400, `gone-for-good` 8400, `rolling` 8400, `old-voters` 8400, `expired-resend` 8400, `recovery-with-loss` 8400, `growth` 8401, `splits` 8401, `lead-features` 8401, `http-ids` 8400, `busy-split-features` 9400, `rollback` 8400, `churn` 9400, `features` 8402, `late-delete` 8401, `rollback` 8402, `calm` 8400, `late-create` 8402, `old-ids` 8401, `late-remove` 8401, `stranded` 1, `lost-denial` 8401, `lone-leap` 8401, `crowd` 8400, `split-features` 8401 | `wakeups` 8401 (3), `callers` 8401 (3), `new-indexes` 8401 (3), `planned` 8401 (3), `last-backup` 8401 (3), `rolling` 8401 (3), `twins` 8401 (3), `upgrade` 8401 (3), `gone-for-good` 8401 (3), `expired-resend` 8401 (3), `merge` 8403 (4), `merge` 8401 (4), `recovery-with-loss` 8401 (4), `halves` 8401 (4), `features` 8403 (3), `late-delete` 8402 (3), `moved-rollback` 8401 (2), `real-time` 8400 (3), `moved-rollback` 8402 (2), `late-move` 8401 (2), `sole-voter` 8401 (2), `directory-down` 8401 (4), `stale-guard` 8401 (2) |
| `d54653b8` | `floods` 8500, `hot` 8500, `features` 9500, `feed-after-loss` 8501, `leaders` 8500, `split-features` 8500, `mild` 8500, `browser-features` 8500 | `feed-edge` 8500 (3), `feed-after-loss` 8500 (3), `features` 8503 (3), `hot` 8501 (4), `power` 8500 (3), `network` 8500 (4) |

The benchmark's own checks found no violation in three runs of `58318b34`. `moves` made 32,000 commits a second on a secured cluster with a frozen server, and as many from three processes with a killed one. The third was `storm`, with a killed server.

## The other runs

A run that did not finish has no verdict, as its last calls were never resolved. Where a script was wrong, it was mended, and the same seed was run again unless the row says otherwise.

| Commit | Run | Verdict | Why |
|---|---|---|---|
| `91579e89` | `rolling-upgrade` 8300 (1) | Row 44 | The two refusals above |
| `63264941` | `browser-features` 8301 (3) | Row 66 | The pending view above. The seed passed after the fix |
| `91579e89` | `feed-after-loss` 8300 (1) | Row 71 | The lost consumer above. The script now creates it before the loss, and also resumes from a lost position, so it no longer demands this |
| `46f0a6e8` | `floods` 8301 (3) | Row 36 | As in the last two checks, an entry came out of doubt with no `before()`, by a commit with a time after the view's. The guide allows that, and the judge was left as it is |
| `58318b34` | `outage-ids` 8401 (1) | Row 25 | As in [the seventh check](checking-the-promises-7.md#the-other-runs), the id of a refused call resolved as expired, which the row now allows |
| `91579e89` | `features` 9200 (1) and 8301 (3), `browser-features` 8300 (1) | Row 20, or not finished | The machine ran out of memory, and stood still for five minutes |
| `91579e89` | `imports` 8300 (1) | Row 75 | The data was right. The script repeated an import over another writer's values, which was rightly refused |
| `91579e89` | `feed-edge` 8300 (1) | Row 42 | `status` rightly named the consumers that the script had left behind |
| `91579e89`, `46f0a6e8` | `restore-at` 8300 (3), `http-ids` 8302 (3) | Rows 69, 76 | One request each did not get the expected answer, and its status was not recorded. The scripts had kept connections to killed servers, which is the likely cause. It has not recurred without those |
| `63264941` | `leases` 8301 (3) | Row 70, not finished | A dead holder's leases outlived it by 29 s, while their share moved every few seconds. Each new leader starts the time afresh, as documented. The script now moves a share once for each fault |
| `91579e89`, `58318b34` | `split-features` 8300 and 8401 (1) | Not finished | A commit of 1 or 2 MB, which was to fill heaps of 160 MB, was refused as overloaded, and the script gave up |
| `63264941` | `busy-split-features` 8301 (1) | Not finished | Without ballast no boundary would relieve the group, and `status` said so. It was not run again |
| `58318b34`, `d54653b8` | `repeated-delete` 8401 (1), and five runs of 8401 and 8402 (2) | Not finished | The script needs a share whose leader is not the directory's, which the first lacked. In the others, the share was not deleted while the caller's answers were cut off. That was not traced, so this scenario has no verdict. `names` and `late-delete` kept the same rows |
| `91579e89` | `browser-features` 8300 (1) | Row 77 | The script judged each page once before its first render. Nothing else was wrong, and other seeds were run after that |

## Are the changed tests as strict?

Each page in [changed-tests](../../changed-tests) that is new since `96ddfe8e` now begins with a verdict, from reading the tests' diffs. The older ones have been read before. No seed was changed, no limit eased, and no oracle weakened.
The third readings of `BackToNormalTest`, `BestLeaderTest`, `FailoverTest` and `LimitsTest` fit their diffs: all four are stricter than at the eighth check. `Disaster` keeps its 18 s, with a reason that was not tried on the two seeds.
No page lists three more changes. `RecoverTest` and `FeedAudit` demand more. `UncommittedBatchTest` now holds back only group 1's Raft messages, where it held back the directory's too, and keeps its assertions.

## Not checked

Rows 54 to 58, 61 to 65 and 79. Faults on a secured cluster, but for the benchmarks. The chart, other browsers than Chromium, and Spring Boot 3.5. A rolling upgrade that changes the peers' wire, as this one changed only the clients'.

The scenarios stayed at a few thousand commits a second. So nothing shows whether they reached the new rules for a backlog's batches and losers.
