# The collector, and the first touch of memory

**Status: current.**

## The problem

On a quiet machine, `peak --scale 0.25` fell behind in its first seconds and never caught up, and `moves` had elections without a fault. Three causes were found.

- **Page faults.** In these virtual machines the first touch of memory is slow without huge pages. ZGC keeps its heap in shared memory, for which huge pages were off, as they mostly are. G1 and Shenandoah get them on request.
- **Compiling.** Eight drivers and three servers each compile the same code as the load sets in. Compiler threads, and threads that had ended and were most likely compilers too, took about 10 of the 32 cores for 10 s.
- **Survivors.** A changed object lives until its next change, so much of what a client allocates survives a young collection.

## Options

Single short runs on JDK 25. G1 (with a goal of 10 ms) and generational Shenandoah had huge pages, compact headers and a large first heap; ZGC had the defaults. So this compares set-ups, not collectors alone.

| | ZGC | G1 | Shenandoah |
|---|---|---|---|
| `moves`, commits/s | 42,647 | 57,854; 51,606 | 52,933; 51,376 |
| Elections in those | 5 | 0 | 0 |
| Servers' pauses over a `peak` run with its loading, median / longest | not logged | 17 / 299 ms | 0.1 / 11 to 15 ms |
| Drivers' pauses, median / longest | not logged | 23 to 30 / 42 to 249 ms | 0.1 / 9 to 19 ms; with only 3 collector threads, up to 1,344 ms |
| `peak --scale 0.25` with two drivers | still opening its shares after 90 s | nothing unfinished in one run of two | in one of four |

G1 does not meet its goal here, and its pauses were the p99 (43 ms) of the run at half the rate. Shenandoah does not pause, but its collector threads take cores that the machine does not have to spare.

Values off the heap lost [in a prototype](../client/client-views.md#packed-pages). Packing them into pages took the pointers away, which was what the collector paid for.

### With packed pages

In the drivers, generational Shenandoah now ran chains of mixed collections, as pages live for tens of seconds. One generation on two threads took 0.2 cores for 0.8, and the worst p99 of `peak --scale 0.25` went from 385 to 104 ms,
though the host also stole less. Servers still keep trees. With the default of eight threads their collectors took up to 6 cores in one second, so the benchmark gives them two. Forbidding the compiler's
uncommon traps (`-XX:PerMethodTrapLimit=0`) gained nothing.

The servers' collector, with `peak --scale 0.1` on 16 cores, one run of 12 s each. The other 16 were busy, and the last two runs were slow throughout, so they may have been disturbed.

| | Durable p50 | Confirmed p99, not hot | Worst visible p99 | Servers' cores |
|---|---|---|---|---|
| Generational Shenandoah | 2.3 ms | 13 ms | 30 ms | 7.2 |
| G1, with a goal of 10 ms | 2.4 ms | 25 ms | 37 ms | 6.5 |
| ZGC, without huge pages | 14 ms | 233 ms | infinite | 7.0 |
| Shenandoah, one generation | 15 ms | 170 ms | 7,111 ms | 6.5 |

## The choice

For a large run on its own cluster, `hawser bench` uses one driver for each 16 cores, and fixed heaps that are touched beforehand (`WarmHeaps`).

At first `hawser server` kept a growing ZGC heap, since a fixed heap needs a size that only the operator knows. So no documented setting gave the documented figures. Now the size is the setting `memory`, and
`FixedHeap` derives the rest: ZGC where shared memory has huge pages, as in the runs on many machines, and else Shenandoah, as in those on one. The benchmark's own servers use the same setting.

The size must be known before the JVM starts. The launcher could pick it out of the file with `sed`, but that would be a second parser of TOML and of the flags, with a second copy of the rules above. It runs a small JVM first instead.

## Generational Shenandoah crashed a store

In a run across machines a store's JVM (Temurin 25.0.3) died with a segmentation fault while it marked the young generation. That is once in about 880 starts of a server. The cluster lost nothing.
[Others have seen rare crashes in that mode](https://github.com/adoptium/adoptium-support/issues/1386), and a collector that follows a bad pointer might as well corrupt an object silently. So servers no longer use it.

It had also bought little. Its young collections took 2.5 to 3.5 s of every 12 to 15, apparently because they still traced all the data. While one ran, a leader's thread that was two thirds busy fell behind by up to a second.

| Full `peak`, 6 groups, one run each on the same machines | Leaders' threads | Followers' | `status`, visible p50 / p99 |
|---|---|---|---|
| Generational Shenandoah | 60 to 69% | 21 to 29% | 64 / 449 ms |
| ZGC, without huge pages | 69 to 73% | 26 to 30% | 75 / 326 ms |

In another run, three stores had ZGC with huge pages, and their leaders' threads were about a tenth busier than those machines' had been, against the other three.

**Servers now use Shenandoah with one generation.** In the first run with it, and 12 groups, a store collected about every
half minute, and `status` had a visible p99 of 116 ms, where the run before had 210. Other things changed between those two as well.

## Drivers on machines of their own

The parts of a run across machines had kept a growing ZGC heap. On 46 machines we gave every second driver the fixed Shenandoah heap, and in the next run the others.

| Ten drivers each | A growing ZGC heap | A fixed Shenandoah heap in huge pages |
|---|---|---|
| Cores of a driver, in each run | 1.34; 1.31 | 1.30; 1.26 |
| The median driver's visible p99, ms | 246; 145 | 66; 115 |

We first compared only the cores, and saw no gain. But each stall of a driver, of 0.3 to 1 s, came with a young collection, in which all its threads met page faults. So every part now gets the fixed heap. That is a change of the benchmark's set-up, and not of Hawser: an application that needs a short tail must fix its own heap likewise.
