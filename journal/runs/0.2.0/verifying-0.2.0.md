# How was release 0.2.0 checked?

These are the results for release 0.2.0, and for the commits before it that are named. [verification.md](../../../docs/verification.md) has those for the present code.

## Results

The table sums up six audits of commit `f1c56eb`, which are [listed below](#repeated-after-the-last-fixes). **One of them broke a row,** because two clients refused calls that should have been served. That was mended in `d442ee0`, and three of the audits were repeated there.
Each audit had seven or eight cores of a busy virtual machine. Its load was 23 to 181 on 32 cores, and its host withheld 25 to 31% of those cores' time.

The servers went through 62 faults and planned changes:

| Kind | How often |
|---|---|
| A minority of the servers lost | killed 5 times, frozen 4, cut off 4 |
| A whole zone lost | killed 2, frozen 2, cut off 1 |
| The network between servers broken | one path 5, all paths but those to one server 5, in one direction 1, all paths 2 |
| A majority killed or frozen | of the servers 2, of a group's replicas 4 |
| A server back with a wrong disk | an empty one 2, an old one 3 |
| All servers killed at once | 3, of which two also brought back an old disk |
| A *twin*, which is a second server started from a copy of a running one's folder | 1 |
| Planned changes | rolling restarts 5, drains 4, new groups 4, servers replaced 3 |

Meanwhile clients were killed 25 times, frozen 21 times, cut off 27 times and kept from receiving 23 times, and 8 times their connections stalled one after another. The header was hot for 203 s, and clients opened 979 shortcuts.

In the next table, the numbers in the first column are those of the [promises](../../../docs/promises.md#in-short). Rows without a number check other things that the documents say.

| Promise | Attack | Exercised | Result |
|---|---|---|---|
| 1. A confirmed commit is never lost | every fault; the final state is read through each gateway | 148,393 commits | kept |
| 1. No commit without a majority | a majority killed, frozen or cut apart | 12,212 tries | kept |
| 2. Commits are serializable | moves over 1 to 5 shares, ranges, write skew; replayed on a model | 176,796 commits | kept |
| 2. Their order respects real time | conflicts and the clients' clock must form no cycle | 152,673 commits | kept |
| 2. A read-only commit gets the latest | the same, for enquiries over 1 to 3 shares | 24,123 commits | kept |
| 2. Aborted and refused work leaves no trace | conflicts, guards, resolves and exceptions; every value that is read is traced to its writer | 142,448 failures | kept |
| 3. Every run of a body reads one snapshot | each run, also those that lost, is held against the model | 415,014 runs | kept |
| 3. A snapshot has exactly the commits up to its time | whole shares read, also from snapshots held for long | 142,552 snapshots | kept |
| 3. No container is in two slots, or in none | containers counted in every snapshot, without the model | 142,552 snapshots | kept |
| 3. A snapshot of a large share is whole | up to 20,000 objects must sum up to a checksum, also in held snapshots | 3,885 snapshots | kept |
| 3. A view never goes backwards | failovers, frozen clients, shares closed and reopened | 556,783 looks | kept |
| 3. A commit in view is in the next snapshot | a snapshot taken straight after each | 123,558 commits | kept |
| 4. An unknown outcome resolves | short deadlines, lost answers, killed clients; asked by another process | 7,435 unknowns | kept |
| 4. An id has one outcome and one time | resolves race with commits, and are repeated later | 45,595 answers | kept |
| 4. No commit is applied twice | blind adds, sent again after reconnects, must sum up | 579,522 tallies read | kept |
| Of an id's uses at most one commits, and whole | all processes race with one id, and use it again later | 4,342 ids | kept |
| 5. A cut-off process reads on, and its age grows | a client cut off from all gateways | 2,451 snapshots | kept |
| 5. Its commits are refused | the same | 47,339 tries | kept |
| 5. An age never understates | each age is held against all clients' confirmations | 134,163 snapshots | kept |
| A share opens with all that was confirmed | shares opened during faults | 8,389 opens | kept |
| 6. No writer of a hot object starves | many connections write one object; each must commit | 400 writers | kept, but see finding 3 |
| 8. An old or empty disk does not vote | it could make a majority with replicas that are behind, while the others are away | 26,722 tries | kept |
| Guards and bounds hold | blind updates and adds across shares, near the bounds | 25,300 commits | kept |
| Queues and lists keep the order of commits | blind appends, inserts and moves; rival consumers | 1,196,297 reads | kept |
| A watcher gets every commit, once, in order | slow watchers, failovers | 978,639 commits told | kept |
| It gets the true time of a commit that was in doubt, and is told that it is late | majorities lost while commits span groups | 32 late commits told | kept |
| Its changes cover all that differs | the same, and catch-ups | 73,345 calls | kept |
| A transaction ends by its deadline | every fault; 2 s and the process's own pauses are allowed | 358,617 transactions | kept |
| Losing a minority fails no transaction | kills, freezes, cuts, a server replaced; default deadline | 20,346 transactions | kept |
| Between faults no transaction fails | contention, and servers on their way back; default deadline | 44,198 transactions | kept |
| Losing a zone fails no transaction | all its servers killed, frozen or cut off; default deadline | 2,603 transactions | kept |
| A group's replicas keep to different zones | the status after each fault, and throughout planned changes | 380 looks | kept |
| A broken path between servers fails no transaction | one path, one way or both, or all but those to one server; default deadline | 9,660 transactions | kept |
| A planned change fails no transaction | rolling restarts, drains, new groups; default deadline | 37,366 transactions | **broken 36 times**, in one run; since mended (finding 5) |
| A server hands over and stops within 18 s | rolling restarts | 19 stops | kept |
| Clients resume by themselves | after the last fault each must commit again | 26 processes | kept |
| The cluster mends as documented | after each fault all servers must get ready | 107 waits | kept |
| A twin exits, and its original lives | a server is started from a running one's copied folder | 2 looks | kept |
| No process ends by itself | every fault, with small heaps | 308 looks | kept |
| Limits are enforced | requests on either side of them | 90 requests | kept |
| Tokens and rights are enforced | missing, forged, expired and narrow tokens | 11 requests | kept |
| A backup is of one moment | by hand, on earlier code: taken under this load, restored, containers counted | 3 backups | kept |

The documents say that a group pauses for about a second when it loses its leader. The audit measures that, but does not judge it. The longest that a share went without a commit was 0.6 s while a
minority was lost, 0.9 s with a broken path, and 0.6 s in planned changes. While a zone was lost it was 1.7 s once, and otherwise 0.8 s. The 400 writers of one object each committed 2 to 5 times in 20 s.

The judge makes these allowances:

- The rows that say "fails no transaction" excuse one whose own process was frozen or cut off, one that ran within 5 s of a graver fault, and one that was refused because a rival had used its id.
- "Its commits are refused" also allows the outcome *unknown*, until the library has noticed that it is cut off.

It makes none for a watcher's times. A commit must come under its own time, and may be late only if every snapshot in between had an object in doubt in a share that the commit writes.

## Findings

No run lost a commit, applied one twice, or showed a state that never was.

1. **A transaction that shared its id with another could hang until its deadline** (mended in `2a2ce21`). Two processes used one id, and both lost their first run. The second process then ran again and committed. The one that had made the id should have been told
   `INVALID` at once, but was told `CONFLICT` after 10 s. That happened to 13 calls among 6,391 contested ids, and failed six audits. It has not come up since.
2. **A client that woke from a pause while a server was frozen refused 19 transactions** that had most of their deadline left (mended in `64e6ed9`). It spent the 1.5 s that a waking client has to reconnect on the frozen server, though two
   other gateways were well. The same seed then kept the row, but its two faults fell 7 s apart, so **no audit has yet put the mend to the test**. The simulation does, in `WakingProcessTest`, which fails without it. Earlier audits found [three other such refusals](../../decisions/verify/audit.md#what-it-found), all mended.
3. **On overloaded processors, writers of a hot object could starve** (mended since `64e6ed9`). In one audit, at a load of 100 on 32 cores, the header could be written only 6 to 26 times a second. A queue of 400 writers then takes longer than the
   deadline of 10 s, and a writer that timed out started again at the back. So 174 writers made no commit in 20 s. A process now keeps its place in the queue. In two pairs of audits that ran side by side, 36 and 148 writers starved without that change, and none with it.

   In five slower pairs **the row still failed**, because under 20 commits a second cannot serve 400 writers in the 20 s for which they try ([kept-places](../../decisions/store/kept-places.md#on-starved-cores)). At such loads, earlier code also failed calls on the header during planned changes. That has not come up again.
4. **`resolve` answered *aborted* for a read-only transaction that had committed.** That answer is now named *nothing written*. It is all that the cluster knows, and it is true both of such a transaction and of one that was aborted.
5. **Two processes took themselves for cut off too early, and refused 36 transactions** (mended in `d442ee0`). During a rolling restart their connections stalled, and they made no commit for 1.1 s. They turned to the restarted server, which had been
   listening for a quarter of a second and said that it could reach no group's leader. For 0.15 s they then refused every call, though each had over 5 s of its deadline left and four other processes were committing.
   The design allows that only after 1.75 s with no answer from any gateway. The refusals were truthful, in that nothing was applied. It came up in one of the nine rolling restarts that audits of this code judged ([the record](../../decisions/verify/audit.md#refused-by-a-gateway-that-had-just-started)).

   The cause was that an answer over a shortcut did not count as an answer from a gateway. It now does, and `ShortcutTest` fails without that. The same seed then kept the row.
   But that was one run on a quieter machine, and the record cannot show that the same connections stalled, so **the mend rests on that test** more than on the audit.

## Repeated after the last fixes

These runs were all on `f1c56eb`. Each was made once, and three ran at a time. A seed fixes the order of the faults, but not their timing, and seed 601 had not been used before. The table uses two short names for lists of `--faults`, which together have every kind:

- *bearable*: `KILL,FREEZE,CUT,BROKEN_PATH,BRIDGE,ROLLING_RESTART,DRAIN,GROW`
- *grave*: `ONE_WAY_CUT,SHATTER,LOSE_MAJORITY,STRAND,EMPTY_DISK,OLD_DISK,POWER_CUT,POWER_CUT_AND_OLD_DISK,TWIN`

| `hawser` | Commits | Snapshots | Result |
|---|---|---|---|
| `audit --seed 201 --duration 2m --rush --groups 2`, bearable | 42,602 | 18,865 | all 33 exercised rows kept |
| `audit --seed 301 --duration 150s --secure --storm 400`, grave | 19,163 | 21,424 | all 35 exercised rows kept |
| `audit --seed 402 --duration 2m --servers 6 --zones 3 --faults KILL,FREEZE,CUT,BROKEN_PATH,BRIDGE,DRAIN,GROW,STRAND` | 17,587 | 21,315 | all 34 exercised rows kept |
| `audit --seed 403 --duration 2m --replicas 5 --faults KILL,FREEZE,CUT,BRIDGE,EMPTY_DISK,OLD_DISK,POWER_CUT_AND_OLD_DISK,SHATTER` | 13,675 | 19,851 | all 33 exercised rows kept |
| `audit --seed 404 --duration 2m --rush --servers 5 --groups 3 --faults STRAND,STRAND,BRIDGE,BROKEN_PATH,ROLLING_RESTART,LOSE_MAJORITY` | 34,873 | 23,508 | all 34 exercised rows kept |
| `audit --seed 601 --duration 2m --rush --clients 6 --groups 3 --faults ROLLING_RESTART,FREEZE,CUT,KILL,GROW,DRAIN` | 48,896 | 37,589 | **36 refusals in a planned change** (finding 5); the other 31 exercised rows kept |
| `torture --seed 405 --duration 2m --replicas 5 --servers 5` | 8,649 | 73,491 | no anomaly |
| `torture --seed 406 --duration 2m --servers 6 --zones 3 --changes` | 16,672 | 122,937 | no anomaly |
| [simulation](../../decisions/verify/simulation.md), 100,000 seeds | | | no failure. Three had failed on `b4d444a`, for two causes that were then mended |

The mend of finding 5 changes only the client, where it has shortcuts. So the three audits that take shortcuts were repeated on `d442ee0`, once each and side by side (load 12 to 49, with 6 to 9% withheld). The other five runs were not.

| `hawser audit`, as above | Commits | Snapshots | Shortcuts | Result |
|---|---|---|---|---|
| seed 201 | 86,563 | 21,864 | 512 | all 33 exercised rows kept |
| seed 404 | 56,113 | 22,183 | 445 | all 34 exercised rows kept |
| seed 601 | 82,848 | 39,337 | 762 | all 32 exercised rows kept |

[Seven more audits](../../decisions/verify/audit.md#the-runs-with-pledges-and-referrals) of `f1c56eb`, aimed at [pledges](../../../docs/design.md#why-a-view-is-never-torn) and at gateways that send clients to each other, kept every row that they exercised. The journal also lists
[25 runs of earlier code](../../decisions/verify/audit.md#the-runs-with-the-stricter-rules), eight of which failed.

## At the size of a whole port

The benchmark [`peak`](../../../docs/benchmarks.md#the-workloads) models a port at its busiest. It ran with its 3,000 consoles and 150 services as **3,150 operating-system processes on 189 machines** of 3 to 7 cores, with TLS and tokens, against 6 stores and 9 gateways.
(Of 200 machines, 11 could not be given the program, and others took their parts.) The audit's clients ran beside it. These faults struck under that load:

- The leader of the busiest group lost power.
- A store, a gateway and five machines of consoles were cut off for 12 s.
- Three machines of consoles were paused for 15 s.
- A store lost power, and came back with an empty disk.

This was one run, on `b01ec28`, which has the code of `848e418`. An earlier one, on `d2987ad` and 200 machines, kept everything too.

| Check | Exercised | Result |
|---|---|---|
| One slot for each container, in sampled views | 9,450 views | kept |
| No confirmed commit missing, none doubled | about 12.4 million commits in the measured 210 s | kept |
| Every unknown outcome resolves | 2,545 | kept |
| All copies equal at the end | 18,663 copies of shares | kept |
| The audit's 22 rows that this run can exercise | 41,948 commits, 25,136 snapshots, 2,610 unknowns | all kept |

The faults cost more time than they should: 1.7% of the transactions were refused or ran out of time. See
[performance.md](performance-0.2.0.md#faults-under-full-load). The benchmark can be spread over any number of machines, but no more than 200 were tried.

## Real losses of power

`hawser torture load` ran for 250 s against two clusters of separate machines, while their power was cut so that whatever had not been synced to disk was lost. An *anomaly* is anything in the clients' record that breaks a promise. The numbers in brackets say how often a fault struck.

| Replicas | Faults | Transactions | Snapshots | Unknown | Anomalies |
|---|---|---|---|---|---|
| 3 | power cut on one (2) and on all (2), an empty disk, an old disk while another replica was cut off, 5 silent partitions | 87,442 | 339,676 | 181, all resolved | 0 |
| 5 | power cut on one (2) and on all (2), two empty disks at once, a pause, 5 silent partitions | 77,606 | 305,847 | 151, all resolved | 0 |
| 3, on `5997547` | power cut on one (2) and on all (3), an empty disk, an old disk | 70,050 | 268,502 | 143, all resolved | 0 |
| 5, on `5997547` | power cut on one (2) and on all (3), two empty disks at once, an old disk | 58,089 | 203,382 | 170, all resolved | 0 |
| 3, on `111fa33` | power cut on one and on all, an empty disk, an old disk while another replica was cut off, 5 silent partitions (one one-way, one partial, one three-way) | 84,389 | 320,882 | 140, all resolved | 0 |
| 5, on `111fa33` | the same, with two replicas cut off and two empty disks at once | 68,447 | 254,273 | 181, all resolved | 0 |

The first four are of older code. The last two ran for 235 s, on code that lacked only a few small fixes to turns, to resolving, and to noticing a lost connection.
Release 0.3.0 uses its Raft library in another way, and [met real losses of power again](../../decisions/replication/giving-raft-back.md#measured), with 3 replicas and no anomaly.
