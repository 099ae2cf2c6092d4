# Following the operations guide

Someone who had not read the code carried out [operations.md](../../../docs/operations.md) as written: from the distribution archive, with the sample
configuration, three zones, TLS and tokens. The servers were processes on loopback, under `bench peak --scale 0.02 --writers 20`, which is about 1,260
commits a second and checks that no confirmed commit is missing. They shared 20 cores with much other work.

## What was done

Times are of whole commands, each of which starts a JVM, at a load average of 100 to 145.

| Under one run of the load | Took |
|---|---|
| Rolling restart, until `status --wait` returned | 22 to 28 s a server |
| Add a server | 9 s |
| Drain one, and undo that | 18 s; 20 s |
| Remove a running server | 10 s |
| Remove a killed one, once its replacement was ready | 13 s |
| Grow from 6 groups to 8 | 4 s |
| Back up 91,026 objects | 4 s |
| Kill a server and start it with an empty disk | 20 s |
| Change a server's address | 18 s |

That run had no violation, and all 335 copies ended equal. Then, without load:

- One server was killed for good and another restarted. `status` named the missing server, `force-rejoin` refused without `--accept-data-loss`, and worked with it. After
  the replacement, the busiest share read the same as before.
- The backup was restored into a new cluster in 4 s. The benchmark audited the restored data and ran on it with no violation. A second restore into that cluster was refused.
- All three servers were killed at once, and the cluster was whole 9 s after their start.

## "Fails no transaction" needs spare processor time

| Load average | A restart took | Longest stall | Transactions that failed |
|---|---|---|---|
| 34 to 41, rolling restart alone | 8 to 10 s | 0.8 s | 0 |
| 100 to 145, all the steps above, kills included | 22 to 28 s | 7.9 s | 3,240 of about 340,000 |

Of those, 3,165 were refused, 74 aborted, and one committed but was not in view by its deadline. Over half came during the rolling restart. Our reading, not measured apart: a
server takes back its leaderships 5 s after it is ready, while its code is still being compiled, and on a starved machine it cannot yet keep up.

## What was wrong

- *Replacing a server.* `remove` was refused with "start another server first", since the new one had started but not yet joined. And `status --wait`, the usual way to wait,
  also waits for the dead one. The guide and the message now say to wait for `/ready`.
- *A list of addresses hid the reason.* Connecting without TLS reported only the last address tried, which happened to be down. Each address's failure is now named, without Netty's wording.
- *Our own mistake.* In a first drill, a second benchmark started on the same shares before the first had ended, and reported that the data had grown by more than its commits
  had added. The drill was repeated under a single run, which is the one above. [benchmarks.md](../../../docs/benchmarks.md) now warns of this.

## The second drill, as a script

[drill/](../../../verify/drill/README.md) repeats this and the rest of the guide. Each server is installed from the archive and runs under the shipped unit, in namespaces with a systemd (252) of its own; `systemd-analyze verify` has no complaint.
The load was `peak --scale 0.02`, with TLS. The machine was very busy, at load averages of 55 to 290 on 32 cores. *Own* means 16 cores that ran nothing else; *shared* means the 16 that carried all that load.

| Part | Cores | Violations | Transactions that failed | |
|---|---|---|---|---|
| `restart`, before the fixes below | shared | 0 | 424 | Stalls of up to 2.2 s, each as a server took its leads back |
| `restart`, after | own | 0 | **0** | 12 s a server; longest stall 1.0 s. The cores differ too, so this does not show what the fixes did |
| `backup` at `--scale 0.1` | own | 0 | **0** | 457,054 objects (77 MB) in 9 s, at 6,559 commits a second. Commit 9,754 of a counter was confirmed before it, and both its shares were restored at 9,882 |
| `machines` | shared | 0 | 3,817 | Most came while leads went to the added server. The part includes a kill |
| `majority` | own | 0 | 44,068 | Three outages of all groups. 3,820 unknown outcomes |
| `crashes` | shared | 0 | 156,496 | Next to nothing committed for 110 s, from the loss of all power through the loss of the majority that followed it |
| `disks` | shared | 0 | 41,425 | |
| `mistakes` | shared | 0 | 13,759 | The cluster itself was left alone, so this is what the starved cores cost |
| `keys` | shared | 0 | 26,435 | 12 restarts. In two earlier runs, also without a violation, the load ended before the last restarts |

So no confirmed commit was lost anywhere, but "fails no transaction" is shown only for a rolling restart and a backup with cores to spare.

What was wrong this time:

- *`status --wait` did not wait* for servers that were still starting, or through one unanswered question. And having waited, it asked once more, met a passing election and exited with 3.
- *`status` called each hand-over "no majority"*, which would send an operator to `force-rejoin`. It now says that the group is electing.
- *A stopping server was handed the lead straight back*, as its heartbeat had not yet said that it was stopping. That cost half a second. A new leader now waits a second before it hands on.
- *Changing the authority would have locked all applications out.* The guide restarted only the servers with both authorities. It also had no way to make a second certificate, and nothing warned of an expiry.
- *Two servers with one id* went unnoticed ([twins](../../decisions/host/twins.md)). The old machine that returns after its stand-in now exits.
- *The installation* relied on a default of `useradd`, and did not say how the server gets to read its key.
- *Our own mistakes.* The benchmark cannot be told to stop, so its length is guessed, and several runs ended before their procedures. Two steps waited for words that `status` does not use.

## The third drill

The benchmark now ends on a signal, every planned procedure must fail no transaction, and there are parts for overload, a `jwks-url` and [an upgrade](../../decisions/kernel/versions.md). [Handing over](../../decisions/host/handing-over.md) had been mended.
The load average was 55 to 145 on 32 cores. *Own* means six cores for all servers, the load and the commands, at 660 commits a second; in runs of the benchmark at 1,000 a second the JVMs' compilers kept those saturated. *Shared* means ten cores
that carried most of the machine's other work, at 265 a second. This is every run, in order within each part.

| Part | Cores | Result | Transactions that failed | Longest stall | |
|---|---|---|---|---|---|
| `restart` | own | passed | **0** | 0.7 s | |
| `machines` | own | **failed** | 2 | 0.8 s | Refused as overload, while the added server took a lead |
| `machines` | own | **failed** | | | Never settled, and we ended it. See below |
| `machines`, after both fixes | own | passed | **0** | 1.1 s | |
| `keys` | own | passed | **0** | 1.3 s | 12 restarts |
| `jwks` | own | passed | **0** | 0.2 s | |
| `backup` | shared | passed | **0** | 0.1 s | |
| `upgrade` | shared | passed | | | |
| `overload`, the overload | own | passed | 30,001 | 1.1 s | 5,160 a second offered and 3,096 committed, against 2,485 found before. 99 aborted, the rest refused as overload. Normal after 1.5 s |
| `overload`, adding threads | own | **failed** | 147 | 0.7 s | Refused as overload in two seconds, as the third restarted server took its leads back. Mended [later](#the-fourth-drill) |
| `crashes` | shared | passed | 27,560 | 79 s | Two outages of all groups. After the second, commits were back about 10 s after the servers listened; the rest was starting JVMs |
| `majority` | shared | passed | 48,351 | 102 s | Three outages of all groups |
| `disks` | shared | passed | 0 | 0.5 s | |
| `mistakes` | shared | **failed** | | | Our archive was built wrongly, from classes of two versions |
| `mistakes` | shared | passed | 0 | 0.2 s | |

No run that reached its checks had a violation. Only the last `machines` ran on the code with both fixes below. `keys`, `backup`, `overload`, and the second `machines` and `mistakes`, had the first, and the others neither.

So the rolling restarts and the other planned changes failed nothing in the runs that passed, but **"fails no transaction" still does not always hold on saturated cores**. A server that takes its leads back runs them in code that is not yet optimised,
while it and its neighbours compile. If that is slower than the load for a few seconds, clients refuse new work. Handing leads back later, or only while the successor has processor time to spare, might cure it. We have tried neither.

What was wrong this time:

- *A slow spell of 1.5 s was taken for overload.* A client's queue now holds two seconds of work before it refuses any.
- *A drained store that became a gateway kept the cluster from ever settling,* if it was restarted before it had discarded its replicas. `status --wait` then waited in vain. Nothing else was affected.
- *A dead server's replicas could be copied to the wrong zone first,* because its replacement had not yet been up for 5 s. We found that by reading, while writing the check for it. The planner now waits.
- *The guide did not say* how a server comes to trust a `jwks-url` with a private authority, nor how to upgrade.

`hawser torture --servers 6 --zones 3 --changes` ran three times, with three clients, on the shared cores:

| Seed | Zones lost | Changes | Result |
|---|---|---|---|
| 1 | 2 | 6 | No violation |
| 2 | 1 | 0 | **A violation:** unknowns took 18.6 s to resolve while a zone was out, and 5 are allowed. The load average was 140, the cluster had had over 40 elections before any fault, and some 600 unknowns had piled up. We blamed the machine, [wrongly](../../decisions/gateway/piles-of-unknowns.md) |
| 2 again, on later code that did nothing about this | 7 | 20 | No violation in 37,534 transactions. The slowest unknown took 1.3 s |

## The fourth drill

Both failures of the third were the system's: see [slow spells](../../decisions/client/slow-spells.md) and [piles of unknowns](../../decisions/gateway/piles-of-unknowns.md), which also has the runs of `torture` before and after. This is every run of the drill on the mended code.
Cores and rates were as in the third, and the load average was 8 to 175. *Again* is on a build that also had two later fixes to turns.

| Part | Cores | Result | Transactions that failed | Longest stall | |
|---|---|---|---|---|---|
| `restart` | own | passed | **0** | 0.5 s | |
| `restart`, again | own | passed | **0** | 0.6 s | |
| `overload`, the overload | own | passed | 55,929 | 0.4 s | 7,196 a second offered and 3,650 committed, which is **82%** of capacity. 101 aborted, the rest refused as overload. Normal after 1.7 s |
| `overload`, adding threads | own | passed | **0** | 0.6 s | |
| `overload`, the overload, again | own | passed | 61,564 | 0.7 s | 7,278 offered and 4,038 committed, **77%**. 142 aborted. Normal after 2.6 s |
| `overload`, adding threads, again | own | passed | **0** | 0.4 s | |
| `machines` | own | passed | **0** | 0.6 s | |
| `machines`, again | own | passed | **0** | 0.4 s | |
| `keys` | own | passed | **0** | 0.5 s | |
| `crashes` | shared | passed | 19,002 | 44 s | 360 unknown outcomes |
| `majority` | shared | passed | 20,699 | 35 s | 1,066 unknown outcomes |
| `disks` | shared | passed | 0 | 0.5 s | |
| `mistakes` | shared | passed | 0 | 0.2 s | |

None had a violation. `backup`, `jwks` and `upgrade` were not run again. The drill does not judge goodput, and both its figures are under the 90% that we aim for.

No transaction in a planned procedure waited over 1.1 s, so these runs met no slow spell as bad as the one that failed. It is the spells that we [made on purpose](../../decisions/client/slow-spells.md#measured) that show what the fix does.

Last, `backup` and `jwks` were run on `64e6ed9`, side by side on five cores each. **Both failed**, with 5,343 and 14,387 failed transactions and no violation. Nearly all were refused in the load's first 45 s, before the procedure had begun,
when five cores did not carry three cold servers and the benchmark. The backup was taken and was whole, but the drill stopped before its restore. Neither was run again on that code.

On `d442ee0`, with 16 quiet cores each, `backup` and `jwks` passed with no transaction failed. So did `restart`. That is one run of each, and does not show that five cores would now do.

Not carried out in any drill: anything across real machines, a real loss of power (the page cache survives here), and a rolling upgrade, as no two releases have the same formats yet.
