# What TLS costs

These are the runs behind [the advice for operators](../../../docs/security.md). All are of release 0.2.0.

At full `peak` across machines, one run with TLS carried the 60,000 commits a second, and its usual second confirmed in 36 to 51 ms at the median, against 26 and 29 without, on the same machines half an hour earlier. The hot
berth fell behind with it. The hosts' own load was not the same, so **take that as an upper bound, and leave room for it**.

At a quarter of the size on a quiet machine, one run cost **a tenth more of the servers' processor time and 1 to 2 ms at the median**, and met the targets.

At a tenth of the size on a busy one, it cost about 2% of that time, and its effect on latency could not be told from the noise. These are `bench peak --scale 0.1 --warmup 20s --duration 20s` without and with `--secure`, alternately,
on 16 cores of a machine whose other 16 were overloaded. The cipher is the JDK's.

| Pair | Load average at the start | Commits a second | Servers' cores | Clients' cores | Confirmed p50 / p99, ms | Unfinished |
|---|---|---|---|---|---|---|
| 1, plain | 71 | 6,578 | 6.65 | 5.89 | 24 / 174 | 0 |
| 1, TLS | 70 | 6,615 | 6.84 | 6.38 | 50 / 426 | 73 |
| 2, plain | 27 | 6,607 | 6.70 | 6.31 | 30 / 239 | 0 |
| 2, TLS | 28 | 6,613 | 6.83 | 6.21 | 27 / 134 | 0 |
| 3, plain | 68 | 6,609 | 5.88 | 5.95 | 35 / 233 | 0 |
| 3, TLS | 84 | 6,334 | 5.84 | 5.99 | 164 / infinite | 4,643 |

The calmest pair shows no cost in latency. In the two others TLS did worse, so on a machine without time to spare it may be what tips the load over. On many machines at full `peak`, the usual second had a p99 of
79 ms with TLS and 65 to 70 without.
