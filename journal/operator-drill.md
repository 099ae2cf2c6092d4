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

Not carried out: starting through systemd, renewing certificates or token keys, changing a zone or roles, a stand-in for a lost majority, and anything across real machines.
