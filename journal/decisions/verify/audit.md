# How can the promises be checked without knowing the implementation?

**Status: current.**

The simulation and the torture runs share a checker, and were written by people who knew the protocol. A promise that they
misread would be misread in both. The audit was written from the documents alone; [verification.md](../../../docs/verification.md) has its results.

## Replay, not inference

A black-box checker usually infers the order of commits from the values read, which confines the workload to lists that only grow.
Hawser's API claims more: each commit and snapshot reports a time, and a snapshot holds *exactly* the commits up to its own. So the judge
takes the system at its word, replays the commits in that order on a model, and compares every read. Any operation that the model can
perform may then be in the workload: deletes, scans, guards, bounds, list moves. Inference was not built, since the other checker does that.

Times alone do not show strictness, because unrelated commits may be timed against real time. So the judge also looks for a cycle
among conflicts and the clients' clock. Adds to a counter commute, and get no edges among themselves.

## Making promise 8 able to fail

Wiping one server of a healthy three proves little, as the other two outvote it. The audit lets one replica fall behind, wipes a second,
and cuts off the third. The only majority is then one that lacks confirmed commits, and any commit in the next 8 s is a breach.

## Where the judge was wrong

The first run, of 14,800 commits, reported a stale read-only commit. It had read a list after another process's confirmed move in that
list, on a snapshot from before the move. But the element was gone, so the move did nothing and either order explains the read. A write that
changes nothing now counts as a read.

The same run had watchers told of a commit at time 68,990,973 that resolved to 60,497,563. That was real: it had been parked. The design
allowed it and the Javadoc did not, so the judge at first allowed a time that was over a second later.

## What it found

No breach of safety, but three ways in which losing a minority refused transactions with most of their deadline left. A client refused at once after a second gateway had failed it, though others answered (119 refusals).
A client that fell asleep during an outage woke with that verdict (60). A gateway that was [cut off](../gateway/cut-off-gateways.md) refused for 0.2 s before it sent its processes elsewhere (5).
[The results for 0.2.0](../../runs/0.2.0/verifying-0.2.0.md#findings) have the later findings.

## Making the clients take shortcuts

When shortcuts came, the audit passed without ever taking one. Its clients, like torture's, keep to their proxies' addresses, and a shortcut goes to the address that a server advertises.
Letting them go round the proxies would have made every cut a lie. So under `--rush` servers advertise a name, and each client's hosts file gives that name a loopback address of its own, where its
proxies listen. The proxies count the shortcuts' hellos, and the judge counts the seconds in which the header was hot, since on a starved machine it never is: one run had 0 of each, and passed.

The judge was wrong once more. It knew a parked commit by a time over a second later than its own. But a group that votes only on its return from an outage makes the commit's own time late too: one was told
39 ms after it, having begun 11 s before. Asking for a snapshot that showed the doubt still flagged one commit whose doubt nobody had looked at.
No allowance could be exact, and that ended only when the API gave both times.

## Late commits, exactly

A watcher must now be told a commit's own time. If the commit is late, each snapshot of that connection between its two times must have a doubt in a share that it writes, and a commit may be
owed to a watcher only while there is such a doubt. The first trial, with two losses of a majority, kept that rule on 0 late commits: its watchers had all six shares open, and so shared in every outage.
With a watcher of one or two shares in each process, the next had 7. They are still rare, 0 to 10 in a run, so this row rests on few cases.

A second reader found one thing lost in that change. With no snapshot between its two times, any commit could pass as late, however quick. The old demand that it was under way for over a second is back, beside the new ones.

## Telling the uses of one id apart

`resolve` and watchers speak of ids, and the replay needs to know *which* use committed when none of them heard an answer. So each run of a body leaves receipts under its own stamp. Receipts
under one common key would conflict, and that could hide a double commit; these never conflict, and two uses may have no share in common. Half the uses also move containers, so that they lose and take turns.
That half found the minter's hang. It broke no rule of its own, and showed only as a failed transaction where it happened to overlap a bearable fault: two hangs were excused. Nothing had demanded that transactions
succeed *between* faults, and a row now does.

## A job that could not commit

The guarded update's object was never stocked, so its guard always failed, and the row on guards had been kept by the bounded counters alone. It is stocked now. Its key had to change too, as it sorted into the slots' scans.

## Starved writers: slower turns, or a slower machine?

Seed 301 left 174 of 400 writers without a commit, just after a change to racing turns, where seed 202 had given each 4 to 7. Bodies ran as often for each commit as before, but the header changed hands a third as often.
So we ran only the storm, on `074e27b` and `64e6ed9` side by side on five cores each: 1,343 and 1,384 commits, and nobody starved. The slowness was the machine's. That the same writers lost each time was ours, and is [mended](../store/kept-places.md).

## Refused by a gateway that had just started

Seed 601 on `f1c56eb` broke "A planned change fails no transaction" 36 times. It was run once. Times are from the start of a rolling restart, whose first server is 3.

| Time | What the record and the logs show |
|---|---|
| 0.1 s | Server 3 hands over its lead, and stops |
| 1.0 s | The clients' links begin to stutter: one server's answers at a time are held back, for up to 1.2 s |
| 2.84 and 2.93 s | Two processes have their last commits. Two others pause from 2.5 to 3.1 s, and two not at all |
| 3.6 s | Server 3 listens again |
| 3.85 to 4.00 s | The two call themselves disconnected, and refuse 17 and 19 calls: `UNAVAILABLE`, as server 3 "says: the gateway can reach no group's leader". The oldest had waited under 4.5 s of its 10 |
| 3.99 and 4.00 s | Both commit again |

Is the judge wrong not to excuse a stutter? No. The silence lasted about a second, the documents allow a refusal after 1.75 s without an answer from any gateway, and a working one was there. The record does not say which
link was held when, nor which gateway a process used. Our guess, made without reading the code, was that the scout is welcomed by a gateway that is not ready, or that its refusal is taken for the answer of all.

One who read the code found another cause: the main session had been silent for 1.75 s, the last commits had come by a shortcut, and a shortcut's answers did not count. Since `d442ee0` they do.
On that commit seeds 601, 201 and 404 [kept every row](../../runs/0.2.0/verifying-0.2.0.md#repeated-after-the-last-fixes), run once each. In 601 the stutter began 1.3 s into the restart, against 1.0 s, and the machine was much quieter, so the
same stall may not have come again. The audit has not shown why the two processes found no working gateway in that time.

## The runs with pledges and referrals

All on `f1c56eb`, with seven or eight cores each (507 had 16), at loads of 5 to 60 at their starts and ends. The host withheld 18 to 29% of their cores' time. They came before
[the repeated runs](../../runs/0.2.0/verifying-0.2.0.md#repeated-after-the-last-fixes) of that commit, and are not in its sums.

| Run | Faults | Commits | Result |
|---|---|---|---|
| seed 501 | kills, freezes, cuts, one-way cuts, drains | 35,135 | kept |
| seed 502, rush, 6 clients | two rolling restarts, broken paths, new groups | 81,348 | kept, but nobody was referred |
| seed 503, rush, 5 servers | freezes, cuts, kills, stranded groups, all cut apart, all killed | 36,670 | kept |
| seed 504, rush, 6 clients | two rolling restarts, new groups | 81,145 | kept; gateways logged five times that they were referring |
| seed 505, 5 replicas | freezes, cuts, bridges, old disks, all killed | 25,567 | kept; in one cut a share paused for 1.7 s |
| seed 506, rush, 6 groups, 400 writers | freezes, cuts, kills, majorities lost | 43,704 | kept; each writer committed 3 to 6 times |
| seed 507, rush, 8 clients, `--connect` | one rolling restart, by hand | 78,981 | kept, but with `--connect` failed calls are not judged |

**Referrals are hard to see in an audit.** Cuts and stutters move the clients too, and the gateways' count of sessions seems to take in shortcuts. In seed 502 it stayed near 20, 4 and 3 for 45 s after a restart with no referral,
while a path broke every 14 s. In seed 504 a restarted gateway once waited over 30 s for one, while groups were added. Perhaps those faults start the 15 s anew; we did not find out.
Seed 507 had no faults of links. There the last gateway to restart was referred to after about 15 s, and the sessions went from 23, 15 and 1 to 17, 11 and 11 within ten more.
A row would need the gateways' own counts, and a calm that the audit does not have, so none was added.

**The pause of 1.7 s** came again in the repeat of seed 402, when a zone was cut off. The longest in the runs of `64e6ed9` was 0.9 s. No call failed for it, and we cannot tell the code from the busy machine.

## The runs with the stricter rules

Each had five or six cores, at loads of 33 to 184 on 32.

| Code | Run | Commits | Result |
|---|---|---|---|
| `074e27b` | seed 201, rush | 54,444 | **1 minter hung** |
|  | seed 202, TLS, 400 writers | 20,181 | kept; 1 hang was excused |
|  | seed 203, zones | 22,340 | kept |
|  | seed 204, 5 replicas | 16,948 | **1 minter hung** |
|  | seed 205, 5 replicas, zones, TLS | 17,398 | **1 minter hung** |
|  | seed 206, rush, 5 servers | 44,135 | kept |
| `a303c25` | seed 207, rush, TLS | 32,531 | **3 minters hung** |
|  | seed 208, 5 servers, broken paths, 400 writers | 21,926 | **4 minters hung** |
|  | seed 209, rush, zones | 22,472 | **1 minter hung**, and 1 more was excused |
| `2a2ce21` | seed 201, rush | 52,650 | **19 refusals** by a client that woke while a server was frozen |
|  | seed 208, 5 servers, broken paths, 400 writers | 21,988 | kept, though 127 of the writers' calls ran out of time |
|  | seed 301, TLS, 400 writers | 14,816 | **174 writers starved** |
|  | seed 302, zones | 22,134 | kept |
|  | seed 303, 5 replicas | 10,544 | kept |
|  | seed 304, rush, 5 servers | 14,344 | kept, but never hot |
|  | seed 307, rush, 5 replicas, TLS | 17,919 | kept, but never hot |
| | torture, seed 305, 5 replicas | 9,565 | no anomaly |
| | torture, seed 306, zones and changes | 16,997 | no anomaly |
| `64e6ed9` | seed 201, rush | 55,456 | kept |
|  | seed 301, TLS, 400 writers | 16,521 | kept |
|  | seed 402, zones | 18,864 | kept |
|  | seed 403, 5 replicas | 14,901 | kept |
|  | seed 404, rush, 5 servers | 21,471 | kept |
| | torture, seed 405, 5 replicas | 7,459 | no anomaly |
| | torture, seed 406, zones and changes | 17,044 | no anomaly |

## The runs of the first release

The machine was busy, at loads of 30 to 130 on 32 cores. All but the two marked *plain* had `--rush`.

| Code | Run | Commits | Shortcuts | Result |
|---|---|---|---|---|
| `707f06f` | seed 21, six kinds of fault | 39,735 | 249 | **5 refusals** by a gateway that was cut off |
| | seed 22, 5 servers | 64,096 | 467 | **A frozen client died**, at the moment that the shell which had started the run ended. A frozen `sleep` died of SIGHUP in the same way. Clients had no more faults after it |
| | seed 23, plain, 5 replicas, TLS, 400 writers | 28,238 | | kept |
| | seed 24, only cuts | 49,412 | 316 | kept |
| | torture, plain, seed 21 | 23,364 | | no anomaly |
| `f348c70` | seed 22, 5 servers | 30,248 | 152 | **A watcher's time was flagged**: the judge's mistake above |
| | seed 25, 5 replicas, TLS | 31,810 | | **17 calls on the header failed**, on starved cores. The client also logged a stack trace, for a name's look-up that ended after its loop had shut down |
| | seed 21, cuts, kills, freezes and restarts | 55,462 | 192 | **1 call on the header was refused** as overloaded |
| | seed 26 | 5,239 | 0 | kept, but never hot |
| `be36e48` | seed 27, 5 servers, stranded groups | 134,255 | 418 | kept |

On `848e418` six audits and two torture runs followed, of which one audit flagged the parked commit above. On `6d1141c` four audits and two torture runs kept everything.
