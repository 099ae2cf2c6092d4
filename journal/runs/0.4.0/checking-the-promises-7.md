# Checking the promises a seventh time

Does 0.4.0 still keep the [65 promises](../../../docs/promises.md), now that followers feed gateways, pages are overwritten in place, the Java client's calls are rebuilt and groups can merge? [The first check](../0.3.0/checking-the-promises.md) describes the method, and [verification](../../../docs/verification.md) has the result for each row.

Somebody who wrote none of the code made 159 runs, 110 of them with one data group. Every server and client was a process of its own. Three to five runs went at a time, on four to twelve saturated cores.
Most loads had 30 to 90 s of faults, which is time for only a few.

**No confirmed commit was lost, and no read was wrong.** All 30 runs on the last commit, `abb730ab`, broke no row. [Four earlier ones](#the-other-runs) did.

- `recovery-with-loss` with seeds 7008 and 7012, which failed [the sixth check](checking-the-promises-6.md), now names all torn commits (63 and 42), and closes all their shares. These runs are too short to show the [remaining limit](../../bugs/a-recovery-names-only-some-torn-commits.md).
- 148 faults struck while a follower fed a gateway, with the shipped thresholds. Before each, the gateway's sockets showed more bytes from that follower than from the leader.
- The scenario `merge` completed 29 merges.

## Changes to the checker

[The patch](checking-the-promises-7.patch) includes the sixth's, and applies with `patch -p1` in the folder of the original `check.py`. The judge has one change, which narrows an excuse: it starts a watcher's mirror anew after a reopening only if the call really gives the whole share. `balancer` has gone with balancing.

A group is crowded only from 2,000 commits a second, which is more than the recorder can write down. So **ballast** runs beside the recorded load. Each of its connections is the only writer of one share, where it puts and deletes texts of up to 5 KB, and compares each committed read with its own model.
It stores the texts' hashes too, so every fresh copy and every restored backup can be checked. At the end, each gateway's copy must equal the model. `backup` now has ballast as well.

| New scenario | What it does and demands |
|---|---|
| `feeders` | Kills, freezes and cuts off the feeding follower and the leader, takes their disks and power, and leaves a gateway alone with either. Odd seeds have 100 occasional writers, even ones have six gateways, and those from 8000 have a hot object |
| `mild-feeders` | The same load, with two lanes, and one mild fault or a growth and a merge at a time. No call with the default deadline may fail |
| `merge` | Merges, grows and merges again. By the seed modulo 5: no fault, faults throughout, a store and a gateway away and a client frozen, a recovery midway, or a disk from before the merge. Unknowns are resolved only at the end. Used ids must not write again, and unused ones must |
| `moved-rollback` | All volumes lose a commit, its share moves or is merged, and then a witness wakes. The share must not be served, even after a restart |
| `callers` | 120 threads block in one connection, through interrupts, a fault and `close`. Each thread's counter must equal what it was told. Held snapshots must not change, and an old record must keep the fields that a new one starts to write halfway |
| `unsynced-leader` | The leader's disk hangs while a majority needs it. Nothing that begins then may be confirmed |

The doctor's 21 changes to a record of `calm` all broke rows, but one did not break the row that it names. It had picked a commit whose outcome had expired after delivery. It now picks one that resolves as committed, and all 21 are caught by their rows.

## Runs that broke no row

These 155 runs recorded about 1,167,000 commits, beside 3,450,000 of ballast. Each is given with its seed, and with its first number of data groups in brackets.

| Commit | One group | Several groups |
|---|---|---|
| `8d4bc0d6` | `large` 7101, `leaders` 8001 | `recovery-with-loss` 7008 (4) |
| `5916eed7` | `feeders` 7101, `feeders` 7102 | `merge` 7101 (4), `merge` 7102 (4), `moved-rollback` 7101 (2) |
| `0d90bd30` | `disks` 7101, `hot` 7101, `power` 7101, `backup` 7101, `mild` 7101, `feeders` 8101, `feeders` 8102, `shared-ids` 7101, `forgetting` 7101, `names` 7101, `recovery` 7101, `network` 7101, `rollback` 7101, `rollback` 7103 | `moved-rollback` 7102 (2), `merge` 7103 (4), `recovery-with-loss` 7012 (4), `upgrade` 7101 (3), `merge` 7104 (4), `merge` 7100 (4), `growth` 7101 (1) |
| `883524f3` | `feeders` 7103, `wakeups` 7101, `damage` 7101, `clocks` 7101, `last-backup` 7101, `expiry` 7102, `twins` 7101, `five` 7101, `cold-start` 7101, `rolling` 7101 | `processes` 7101 (4), `hot` 7102 (4), `halves` 7101 (4) |
| `5cef14e4` | `crowd` 7101, `crowd` 7101, `crowd` 7101, `feeders` 7105, `leaders` 7102, `feeders` 8104 |  |
| `ca4b39ed` | `callers` 7101, `upgrade` 7102, `mixed` 7101, `expired-resend` 7101, `mild-feeders` 7101, `expired-resend` 7102, `mild-feeders` 7102, `lost-denial` 7101, `old-voters` 1, `gone-for-good` 7102, `mild` 7102, `hot` 7103, `large` 7102, `stranded` 1, `lone-leap` 7101, `late-delete` 7101 | `merge` 7106 (4), `recovery-with-loss` 7101 (4), `network` 7102 (4), `stale-guard` 7101 (2), `directory-down` 7101 (4), `old-ids` 7101 (1), `sole-voter` 7101 (2) |
| `be1ca1a6` | `calm` 7101, `feeders` 7106, `power` 7102, `disks` 7102, `rollback` 7102, `processes` 7102, `late-create` 7102, `forgetting` 7102 | `merge` 7108 (4), `callers` 7102 (3), `merge` 7107 (4), `backup` 7102 (3), `real-time` 7101 (3) |
| `80596d06` | `feeders` 8103, `hot` 7104, `leaders` 8002, `power` 7103, `leaders` 8003, `unsynced-leader` 7101, `unsynced-leader` 7102, `shared-ids` 7102, `damage` 7102 | `hot` 7105 (4), `leaders` 8004 (3), `power` 7104 (3), `merge` 7111 (4), `mild` 7103 (4) |
| `147702d3` | `damage` 7103, `disks` 7103, `old-voters` 4, `five` 7102, `old-voters` 12 | `damage` 7104 (3) |
| `784a1738` | `hot` 7106, `late-remove` 7101, `feeders` 8105 | `late-move` 7101 (2), `merge` 7109 (4) |
| `b6d27db0` | `feeders` 8106, `feeders` 8107, `leaders` 8005, `power` 7105, `hot` 7107, `mild-feeders` 7104, `callers` 7103, `disks` 7104, `unsynced-leader` 7103, `network` 7103, `backup` 7103 | `mixed` 7102 (12), `merge` 7116 (12), `upgrade` 7103 (3), `recovery-with-loss` 7012 (4), `recovery-with-loss` 7008 (4) |
| `abb730ab` | `feeders` 8108, `leaders` 8006, `feeders` 7107, `power` 7106, `hot` 7108, `callers` 7104, `upgrade` 7104, `disks` 7105, `backup` 7103, `shared-ids` 7103, `recovery` 7102, `forgetting` 7103, `rollback` 7104, `mild-feeders` 7103, `processes` 7103, `clocks` 7102, `damage` 7105, `large` 7103, `cold-start` 7102, `names` 7103, `unsynced-leader` 7104, `crowd` 7102 | `recovery-with-loss` 7008 (4), `mixed` 7104 (12), `merge` 7121 (12), `recovery-with-loss` 7012 (4), `merge` 7112 (4), `network` 7104 (12), `moved-rollback` 7104 (2), `growth` 7102 (1) |

## The other runs

| Commit | Run | Verdict | Why |
|---|---|---|---|
| `883524f3` | `crowd` 7101 (1) | Row 53 | Beside four other runs, 400 writers made only 234 commits in 15 s. No writer committed twice, and no second was idle, but 166 had no turn. On four cores that other runs had mostly left, `5cef14e4` made 1,167, 2,901 and 1,226, and kept the row. So did 0.3.0 there, with 681, 626 and 493, but later and on a busier machine |
| `ca4b39ed` | `outage-ids` 7101 (1) | Row 25 | The id of a call that had returned as refused resolved as expired. Row 25 allows that for an id which the library made, and so does the judge. The script's own demand is older than that rule, and was left as it is |
| `147702d3` | `halves` 7102 (4) | Row 36 | The judge was wrong. An open of eight shares took 7 s, and one of them was given whole early. The judge took its next change, one right insert, for a second whole copy, and emptied its mirror. The two calls add up to the replay. Judged again, no row broke |
| `784a1738` | `names` 7102 (3) | Row 36 | A watcher got no `before()` for two entries that came out of doubt, as [the guide](../../../docs/guide.md#watching) says. The judge allows that only for a late commit, and this one had the very next time after the view. The record shows the doubt, and the right values after it. The judge was left as it is |

Seventeen more starts ended before any server ran, as the checker's new code did not compile.

## Are the changed tests as strict?

The pages in [changed-tests](../../changed-tests) were compared with the diffs of the tests whose assertions changed since `5855c056`. All replacements are as strict or stricter, but for these.

| Test | Judgement |
|---|---|
| `RerunsWithOtherKeysTest` | **A limit was lowered,** from a gain of 1.25 to any gain, after shifted draws had failed it. The new count of turns still catches the convoy, but nothing holds the size of the gain. This was judged from its page |
| `LostMoveTest.aSourceThatHasLostAMove...` | **Weaker on availability, by design.** A share that lost nothing used to be served, and is now refused. The test no longer checks that its count is intact |
| Tests that name no number of groups | They follow the default, so those that get one group no longer commit across groups. The tests of `torture` and `audit` never have one group |
| The simulation's shapes | Half of the seeds have several groups, where nine in ten had. The same coverage of those takes 1.8 times as many seeds |
| `DirectoryTest.aNewGroupTakesNoIdThatWasResolvedBeforeIt` | **Weaker.** An exact value became a range. Group 1's time can reach that range by itself, so the test may pass even if the fence is ignored |
| `Turmoil` | It waits a second time for a lost disk to be given back, which is more help before progress is demanded. No demand on safety changed |
| `DecidingAheadTest` | Its workload changed after a seed failed. The reason holds, as no sender gives two attempts one number, and it now has twice the runs |
| `RecoverTest.aTornCommitThatItsPartnerHasForgotten...` | It left no test of the report's admission of unnamed tears. This review missed that. [Another](../../changed-tests/torn-commits.md) found it, and added one |
| `EndlessDeletesTest` | After it failed, its cluster got a history of 32 MB. Its limits are unchanged, but no longer hold for the default history |
| The tests of balancing | They went with the mechanism. Old logs' commands are still tested |

`8d4bc0d6`, by which a leader counts its log before all of it is synced, was also read. A commit needs an admitted acknowledgement, and none is admitted beyond the leader's disk or a true majority. The way to a sole voter leads through two, where the bound is the leader's disk. No fault was found.

## Not checked

The change feed and history, which were on but had no consumer. Rows 54 to 58 and 60 to 65, and rows 37 and 59 beyond `callers`. TypeScript, browsers, Spring and secured clusters. `merge --call-off`, and a merge without room. Rates above a few thousand commits a second, and faults that last for minutes.
