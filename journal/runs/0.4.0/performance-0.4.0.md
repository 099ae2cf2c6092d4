# How fast was version 0.4.0?

These runs compare 0.4.0 with the releases before it, or were made on the commits that led to it. [performance.md](../../../docs/performance.md) has the latest figures, and [benchmarks.md](../../../docs/benchmarks.md) defines the workloads.

## Faults on many machines

Each was measured once.

| Fault | Target | Measured |
|---|---|---|
| The leader freezes (`96ddfe8e`) | A stall of 0.6 s, no failed call, and normal after 2 s | A stall of 1.3 s, 207 failed calls, and ordinary calls normal after 9 s |
| All stores restart, on 48 cores (`ad61df46`) | Serving after 8 s, and normal 2 s later | Serving after 15 s. Ordinary calls were normal 3 s later, and the header not within 30 s |

## Larger runs

Each is one run with TLS, and had no violation.

| Run | Result |
|---|---|
| [500 machines](../../decisions/verify/crowd.md#on-500-machines), with a JVM for each program (`c48594fc`) | In its one measured minute the ordinary p99 was 1,278 ms, and no hot class kept up. The floor was 13.8 ms. The leader and then all stores lost power, and the network was cut. All 22,933 unknown outcomes resolved |
| [Four ports](one-log-many-machines.md#four-ports), on 92 servers with 8 groups (`96ddfe8e`) | It collapsed, at 137,000 of 234,000 commits a second. A commit cost 2.5 times what it does at one port |

## One machine

These runs alternated on 32 cores, with default settings and no TLS. Version 0.4.0 is `f19079f5`, 0.3.0 is `444260d4`, and 0.1.0 is `80a1860`. [The report](reports/one-machine.json) has the rest.

| `hawser bench`, with its seconds of warm-up and duration | Figure | 0.1.0 | 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| `peak --scale 0.25 --gateways 3` (15, 12) | Worst p99, ms | never, thrice | never; 2,032; 831 | 28; 29; 42 |
| | Servers' cores | 10.1; 10.1; 10.4 | 11.8; 12.6; 12.9 | 5.6; 6.5; 6.7 |
| The same under `delayed.sh 1.5` | Worst p99, ms | | | 97 |
| `moves` (12, 8) | Thousands a second | 58; 41; 55 | 69; 62; 61 | 129; 119; 148 |
| | Servers' µs for each | 110; 151; 114 | 105; 117; 122 | 33; 39; 29 |
| `moves --clients 4` (15, 8) | Thousands a second | | 41; 41 | 173; 162 |
| `moves --writers 1` (10, 5) | p50, ms | | 2.03; 3.21 | 1.14; 0.95 |
| `storm` (8, 6) | Commits a second | 436; 441; 473 | 459; 492; 559 | 465; 479; 513 |
| `storm --computed` (8, 6) | Thousands a second | | | 52; 46 |

On a busy machine, [twice the capacity](../../decisions/client/recovering-from-overload.md) left 76 to 86% of it, and [a commit of 32 MB](../../decisions/store/large-commits.md) stalled others for 0.15 to 0.76 s. [A recovery](../../decisions/host/offline-recovery.md) of 2 million objects took 28 s.
[The peers' page](../../../verify/peers/README.md) has the runs beside PostgreSQL and Valkey.
