# The baseline

`v0.1.0` (80a1860) is the first version that ran every workload. Each figure is one short run with default settings, on the machine of [performance.md](../docs/performance.md#one-machine).

| Workload | Result |
|---|---|
| `moves` on 16 cores, 10 s | 37,024 commits/s; p50 11.3 ms to durable and 26.5 ms to confirmed, p99 59 ms; servers 5.9 cores; 3 elections |
| `storm` on 16 cores, 8 s | 250 commits/s, 2 attempts a commit, Jain's index 1.00, longest wait 3.0 s |
| `peak --scale 0.25` | 20 s of warm-up and 20 s measured: no violation; 8,697 commits/s of 16,500, 117,416 unfinished, so every class has an infinite p99; servers 10.3 cores. On a busy machine it collapsed to about 25 commits a second |

A little later (6f14352), on the quiet machine, `peak --scale 0.25` left 11,019 transactions unfinished between its 15th and 20th second.
