# What did the audit find in release 0.3.0, and where was its judge wrong?

Release 0.3.0 promises more than 0.2.0 did, and the [audit](../../decisions/verify/audit.md) knew none of it. It was extended from the documents alone. The implementation was read only once a row had been broken.
[The last section](#what-the-last-audits-exercised) has the results for the final code.

## How the new promises are attacked

- **Moves and deletions** take milliseconds, and would seldom meet a fault by chance. So their threads are woken 30 ms before each fault, and the judge counts how many were really under way.
- **A deleted share's name** is used again at once. Each new share gets a number of its own, so to the model it is a share that starts empty.
- **The TypeScript client** has a process of its own, which writes the same record. Node and Java read the same monotonic clock, so one judge serves both, and the two languages race for the same objects and ids.
  To see that it can fail, we made a copy of the library report every snapshot's age as 0. That broke the row on ages 12,388 times, and no other row.
- **A backup** is taken with the real command while faults strike, and later restored into a new cluster. What that cluster holds is judged as a snapshot of the time that the command printed.

## What it found

No run broke a promise of safety. All the findings were calls that failed though they should have been served.

| Finding | Cause | Remedy |
|---|---|---|
| A process that woke from a freeze of 11 s had a fresh call refused as overloaded | The forecast counted all the missed periods as growth | Mended in both clients |
| After its own cut-off, a process refused calls on a hot key for 6.5 s | It took the cut-off for an outage of the cluster | Mended in both clients ([admission](../../decisions/client/admission.md#the-backlog-after-an-outage)) |
| The same, 16 s after a real outage | A cut-off just after the outage prolonged it, as the view stood still | Mended in both clients |
| While one process had a slow link, healthy writers of a hot key waited 5 to 10 s, and six ran out of time | They were queued with the slowest writers | Mended in the leader and the Java client ([slow-holders](../../decisions/store/slow-holders.md#writers-in-between)) |
| A call whose answer was lost, and whose share was then deleted, ended as unknown before its deadline | It cannot be sent again | The guide now says so |
| Just after a transaction had met a deletion, `open` could still give the deleted share (100 of 810 tries) | The verdict overtakes the notice | The guide now says so |

## Where the judges were wrong

Somebody who had not written these two changes read them and accepted them.

**The audit was stricter than the documents in three ways.** It allowed 5 s after an outage, where the design lets a process shed its backlog for 6.5 s. It did not know that a process which is frozen through the end of an outage
still lacks its share when it wakes, in our run for 0.25 s. And it held a call to its deadline while the audit's own body of 3 s was running. Raising the 5 s would have excused every kind of failure for longer. So `Aftermath` allows only
those two refusals, each only with evidence from the caller's own connection, and the judge prints how many it allowed.

**Torture took an overload for a cluster that was not whole.** It demanded a status without problems, and the status has since learned to name an overload. On six busy cores the median commit took 160 ms, and a third of torture's deadlines
are 300 ms, so the status was right. Torture now ignores that one problem while its load runs, and demands a clean status afterwards. The price is that it would not notice an overload which a fault leaves behind. The audit's row on calm times does.

## The runs before the last ones

Half the clients of these audits used TypeScript, and all had `--moves`. They ran on six cores of a machine whose load was 22 to 66 on 32 cores. All findings but the third came from earlier audits, with Java clients alone.

| Run | Shape | Result |
|---|---|---|
| audit 710 | 5 servers, rush, lost groups | 18 breaches, all of them the judge's errors above |
| audits 721 to 724 | the faults of the final four, for 150 s each | every row kept |
| audit 731 | 5 servers, rush, lost groups, rolling restarts | 2 calls refused, the third finding |
| audit 732 | 7 servers, 5 replicas, rush, lost groups | The first try was void, as frozen processes were ended from outside. The second kept every row |
| torture 733 | 6 servers, 3 zones, changes | no anomaly, but "not whole" as above. No violation with the new rule |
| audit 741 | 5 servers, rush, 200 s of faults drawn from all kinds | every row kept |
| audit 751 | as 731, after its mend | every row kept |
| audit 752 | 6 servers, 5 replicas, 3 zones, TLS, rush, faults drawn from all kinds | **1 of 6,459 calls between faults ran out of time** on the hot object. Every other row was kept |

Run 752 was too much for six cores. At that time even a commit that could not conflict took 0.4 to 0.6 s, against 0.06 s a minute later, and the hot object was written one to four times a second. So a round of its queue outlasted the deadline,
which the design names as a limit. We changed nothing, and did not repeat the run.

## What the last audits exercised

The table sums up [four audits](#the-last-runs) of commit `fa97ace2`, one of them with five replicas and the others with three. The servers went through 40 faults and planned changes, and the clients through 67 faults.
Each audit ran once, on six cores of a shared machine. Torture and the upgrade were run on the same commit.

The numbers in the first column are those of the promises. The other rows check what the [guide](../../../docs/guide.md) and [operations](../../../docs/operations.md) say.

| Promise | Attack | How often | Result |
|---|---|---|---|
| 1. A confirmed commit is never lost | every fault; the final state is read through each gateway | 175,738 commits | kept |
| 1. Nothing commits without a majority | a majority is killed, frozen or cut apart | 2,764 tries | kept |
| 2. Commits are strictly serializable | moves over 1 to 5 shares, ranges and write skew; conflicts and the clients' clock must form no cycle | 208,087 commits, 28,573 of them read-only | kept |
| 2. Aborted work leaves no trace | every value that is read is traced to its writer | 132,052 failures | kept |
| 3. Every run of a body reads one snapshot | the runs that lost are held against the model too | 447,930 runs | kept |
| 3. No snapshot has part of a commit | whole shares are read, and their containers counted | 246,442 snapshots, and 546 of a large share | kept |
| 3. A view never goes backwards | failovers, frozen clients, shares closed and reopened | 693,161 looks, 7,824 opens | kept |
| 4. An unknown outcome resolves, to one outcome | lost answers, killed clients, and resolves that race with commits | 7,019 unknowns, 34,386 answers | kept |
| 4. No commit is applied twice | adds that are sent again must sum up; all processes race with one id | 1,006,725 sums, 3,344 ids | kept |
| 5. A cut-off process reads on, and cannot commit | a client is cut off from all gateways | 1,247 snapshots, 26,821 tries | kept |
| 5. A snapshot is no older than its age | each age is held against all clients' confirmations | 238,618 snapshots | kept |
| 6. No writer of a hot object starves | many connections write one object for 20 s, and each must commit | 400 writers | kept; throughput is [measured elsewhere](../../../docs/performance.md) |
| 7. No subscriber makes memory grow | frozen clients, slow watchers and slow links, with small heaps; no process may die | 194 looks | kept, as far as minutes can show |
| 8. An old or empty disk does not vote | it is offered a majority with replicas that are behind | 29,205 tries | kept |
| Guards, bounds, queues and lists hold | blind changes across shares, near the bounds | 40,923 commits, 2,056,993 reads | kept |
| Versions and tokens are obeyed | rivals save the same form late, after another connection's token | 14,597 saves | kept |
| A watcher gets every commit, once and in order | slow watchers, failovers, commits in doubt | 554,335 commits told, 6 late | kept |
| A share moves while it is in use | moves are ordered and called off through every fault | 1,054 moves, 17 as a fault struck | kept |
| A deleted share takes no commit, watchers are told, and old handles stay dead | shares are deleted under their writers, and the names used again | 541 deletions, 61 as a fault struck; 1,727 notices | kept |
| A view leaves a lost group behind, and gets its shares back | some groups lose their majority | 697 snapshots, 7,532 reads of a lost share | kept |
| `lastWholeSnapshot` is whole, and the last | it is asked for whenever a share is unavailable | 712 snapshots | kept |
| A long transaction commits, and a slow body loses its turn | bodies of up to 3 s among quick writers | 136 long, 13 slow | kept |
| A process on a slow link commits, and its view advances | 64 kbit/s for 15 s | 4 spells | kept |
| An overload applies nothing that it refuses, and says when to retry | one object is flooded | 33,346 refusals | kept |
| A transaction ends by its deadline | every fault; 2 s more are allowed | 373,625 transactions | kept |
| Losing a minority, a zone or a path fails no transaction | kills, freezes, cuts, and servers replaced | 20,031, 9,492 and 2,638 transactions | kept |
| Nor does a planned change, or the time between faults | rolling restarts, drains and new groups | 8,261 and 29,742 transactions | kept |
| Servers and clients recover by themselves | after each fault all must get ready; a second server with the same id must exit | 69 waits | kept |
| Limits, rights and quotas are enforced | requests on either side of them; one identity takes all sessions; heaps are filled | 64, 12, 2 and 6 requests | kept |
| A backup is of one moment, and has all that was confirmed | it is taken while faults strike, restored, and held against the model | 55 backups | kept |
| The TypeScript client keeps the same promises | two of the four clients use it, and are counted in the rows above | 84,453 commits and 177,263 snapshots, 3,710 of them while a share was unavailable | kept |
| A backup made by 0.2.0 restores | [the upgrade](../../../docs/operations.md#upgrading) is done by hand, with TLS, and undone again | once, with 16,328 objects of maps, lists, queues and counters | kept |

The rows that say "fails no transaction" count calls with the default deadline. They excuse a call whose own process was frozen, slowed or cut off, and one within 5 s of a graver fault.
They also allow what the guide says of a shared id, of a deleted share, and of the [first seconds after an outage](#where-the-judges-were-wrong).

Earlier audits of this release found four ways in which calls failed needlessly, which are mended, and two in which the guide was wrong. In one more, on starved processors, a writer of the hot object ran out of time, which is a [known limit](../../../docs/limits.md#limits-of-the-design).

### The last runs

Every audit also had `--moves --backups --typescript client/typescript`, after `npm ci && npm run build`. A seed fixes the order of the faults, but not their timing.

| `hawser` | Size | Result |
|---|---|---|
| `audit --seed 801 --duration 2m --rush --groups 3 --faults KILL,FREEZE,CUT,BROKEN_PATH,BRIDGE,ROLLING_RESTART,DRAIN,GROW` | 30,440 commits | every row kept |
| `audit --seed 802 --duration 150s --secure --storm 400 --faults ONE_WAY_CUT,SHATTER,LOSE_MAJORITY,EMPTY_DISK,OLD_DISK,POWER_CUT,POWER_CUT_AND_OLD_DISK,TWIN` | 28,181 commits | every row kept |
| `audit --seed 803 --duration 2m --replicas 5 --faults KILL,FREEZE,CUT,BRIDGE,EMPTY_DISK,OLD_DISK,POWER_CUT_AND_OLD_DISK,SHATTER` | 58,324 commits | every row kept |
| `audit --seed 804 --duration 2m --servers 6 --zones 3 --faults STRAND,STRAND,STRAND,KILL,FREEZE,CUT` | 91,142 commits | every row kept |
| `torture --seed 805 --duration 2m --replicas 5 --servers 5` | 29,486 commits | no anomaly |
| `torture --seed 806 --duration 2m --servers 6 --zones 3 --changes` | 30,628 commits | no anomaly |
| `simulate`, seeds 300,000 to 319,999, on the earlier `e75300c6` | 7.6 million commits | all passed |
| `simulate`, seeds 340,000 to 359,999 | 7.6 million commits | no wrong data; two failed, one by a fault of the test |

**Four seeds of those runs [were not mended then](../../decisions/verify/simulation.md).** In two, a waiting turn was passed a few times more than is allowed. In one, a gateway refused a call 0.85 s after an outage had ended. In one, an operator's move took effect after it had been refused.
All 60 planted faults are still caught.

### On many machines

These runs were of somewhat earlier commits of this release, and were judged by the [benchmark's](../../../docs/benchmarks.md) own checks, not by the audit. None found a violation.

- Full `peak` ran on 38 and 46 machines, also while all stores were restarted and while a group was lost. Its consoles shared processes.
- A small port of 127 processes ran on 38 machines, through real losses of power, a partition, and a store that came back empty.
