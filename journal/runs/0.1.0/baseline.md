# The baseline

`v0.1.0` (80a1860) is the first version that ran every workload. Each figure is one short run with default settings, on a machine like that of [performance.md](../0.2.0/performance-0.2.0.md#one-machine).

| Workload | Result |
|---|---|
| `moves` on 16 cores, 10 s | 37,024 commits/s; p50 11.3 ms to durable and 26.5 ms to confirmed, p99 59 ms; servers 5.9 cores; 3 elections |
| `storm` on 16 cores, 8 s | 250 commits/s, 2 attempts a commit, Jain's index 1.00, longest wait 3.0 s |
| `peak --scale 0.25` | 20 s of warm-up and 20 s measured: no violation; 8,697 commits/s of 16,500, 117,416 unfinished, so every class has an infinite p99; servers 10.3 cores. On a busy machine it collapsed to about 25 commits a second |

A little later (6f14352), on the quiet machine, `peak --scale 0.25` left 11,019 transactions unfinished between its 15th and 20th second.

## From there

These are the steps between the baseline and the figures in performance.md, mostly on busier machines than those. *Stolen* is the cores that the host withheld, as a mean over the run with its loading.

### `peak --scale 0.25`

The machine ran nothing else. The first six runs alternated. Unless said, the warm-up is the default of 10 s.

| Code | Measured | Stolen | Commits/s | Unfinished | Not hot: confirmed p99 / p99.9, ms | Worst class visible p99, ms | Cores: servers + drivers |
|---|---|---|---|---|---|---|---|
| Target | | | 16,500 | 0 | 25 / 100 | 100 | |
| `9887397`, copies as trees | 10 s | 2.1 | 15,269 | 20,709 | infinite | infinite | 7.5 + 14.4 |
| | 10 s | 0.5 | 15,749 | 10,018 | 1,507 / infinite | infinite | 8.7 + 14.7 |
| | 10 s | 0.0 | 16,393 | 1,237 | 401 / 651 | infinite | 9.6 + 14.8 |
| **`f348c70`, packed pages** | 30 s | 1.3 | 16,518 | 0 | 67 / 119 | **2,523** | 9.8 + 9.0 |
| | 30 s | 0.2 | 16,511 | 0 | 26 / 49 | **223** | 11.1 + 9.0 |
| | 30 s | 0.3 | 16,528 | 0 | 31 / 58 | **99** | 11.0 + 9.2 |
| `933064d` | 10 s | 0.5 | 16,492 | 0 | 28 / 47 | 207 | 10.8 + 8.9 |
| the same, no polling in the drivers | 10 s | 0.1 | 16,448 | 0 | 33 / 61 | 73 | 11.1 + 9.0 |
| the same, no polling at all | 10 s | 1.3 | 16,476 | 0 | 21 / 41 | 47 | 11.3 + 8.7 |
| the same, defaults, 60 s of warm-up | **5 min** | 5.2 | 16,436 | 14,610 | 266 / 795 | **infinite** | 9.8 + 8.7 |

Polling was then kept to groups that do little but serve turns. Three runs of each, alternately, of 15 s, with nothing unfinished:

| Code | Commits/s | `fiveShares` confirmed p99 / p99.9, ms | Worst class visible p99, ms | `storm`, commits/s |
|---|---|---|---|---|
| `98bf112` | 16,490; 16,540; 16,533 | 19 / 27; 19 / 36; 26 / 41 | 48; 37; 133 | 925; 1,056; 969 |
| **`5fe2273`** | 16,478; 16,541; 16,550 | 17 / 25; 17 / 26; 16 / 28 | **34; 34; 32** | 961; 998; 1,060 |

The host withheld a little more from the older code. **One run of five minutes of `5fe2273`**, after 20 s of warm-up and on another machine whose host withheld half a core, carried 16,498 a second
with nothing unfinished. Its hot header's p99 was **1,020 ms**, the other hot classes' 136 and the rest's 93. Even its medians were twice those above; we do not know whether the machine or the length did that.

In the first table, wherever the worst p99 is finite and over 100 ms, it is the hot header's. Three things cause the misses:

- **The host.** With a core or less stolen, a usual second has a p99 of 15 to 25 ms. With five it is about 80 ms, and the hot header, which must change hands every 10 ms, builds a queue.
  The long run left nothing unfinished until its last 20 s, and then the hot classes collapsed. We did not find whether that was the host too.
- **[Polling](../../decisions/store/polling.md),** which `storm` needs, hurt here while every turn polled, where cores are short while the JVMs compile. The worst second of the warm-up had a p99 of 1.6 s or more with it, and 0.6 and 0.8 s in two runs without.
  Those two ended at 47 and 49 ms. `-Dhawser.polling.threads=0` turns it off.
- **Collecting.** Most of the other seconds over 25 ms are those in which a server or a driver collects.

[racing-turns](../../decisions/store/racing-turns.md) later traced a bad long run to the host, and not to its length.

### `moves`

Each was run three times for 10 s, in turn, on 16 cores. The other 16 were busy with builds.

| | Commits/s | p50, ms | p99, ms |
|---|---|---|---|
| **`08d2500`, 1,024 in flight** | **69,168; 61,513; 74,527** | 13 to 16 | 33 to 40 |
| `9887397` | 58,657; 49,124; 60,271 | 16 to 20 | 36 to 44 |
| `v0.1.0` | 35,102; 33,119; 40,082 | 24 to 29 | 58 to 67 |
| PostgreSQL with synchronous standbys, 128 clients | 14,431; 14,795; 18,480 | 6.5 to 8.3 | 20 to 26 |

That is 4.0 to 4.8 times PostgreSQL.
