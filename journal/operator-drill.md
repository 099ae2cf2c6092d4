# Following the operations guide

Someone who had not read the code carried out [operations.md](../docs/operations.md) as written: from the distribution archive, with the sample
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
  had added. The drill was repeated under a single run, which is the one above. [benchmarks.md](../docs/benchmarks.md) now warns of this.

## The second drill, as a script

[drill/](../drill/README.md) repeats this and the rest of the guide. Each server is installed from the archive and runs under the shipped unit, in namespaces with a systemd (252) of its own; `systemd-analyze verify` has no complaint.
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
- *Two servers with one id* went unnoticed ([twins](twins.md)). The old machine that returns after its stand-in now exits.
- *The installation* relied on a default of `useradd`, and did not say how the server gets to read its key.
- *Our own mistakes.* The benchmark cannot be told to stop, so its length is guessed, and several runs ended before their procedures. Two steps waited for words that `status` does not use.

Not carried out: anything across real machines, a real loss of power (the page cache survives here), an upgrade between two releases, and keys from a `jwks-url`.
