# Why a starved client fell further behind

**Status: current.**

## The problem

A driver whose host withheld half of its time failed 26,000 to 66,000 calls, mostly for stale views, although it needs only a third of its machine.

To repeat that, the driver of [the local run](napping-loops.md#the-problem) got two cores, of which two real-time loops took a part in slices of about 10 ms.

## Three causes

**A net change cost two folds.** A process that does not read in time is sent net changes in place of entries. The client folded the share's tail, and then merged the change into the pages, both on its loop. That is milliseconds for what takes 50 µs to append. With 60% withheld it was a fifth of the loops' time. A net change to a live copy now goes to the tail, like entries. `ViewsTest` holds that.

**It got as many frames as ever.** A process now sends `Busy` with its probes while two of its last four ticks have come over 15 ms late, and its gateway then sends a frame every 60 ms. One long pause does not count. The loop's own load would not do as the sign: four loops that get half of the time are still idle for most of it. `ShortOfTimeTest` holds that. Its gain was not measured by itself.

**The compiler was not done.** This was the largest, and we had not suspected it. On both real drivers that we traced, two compiler threads were saturated for over 70 s from the start of the load. They took 0.65 cores, which was a third of what the host left, while the loops ran profiling code. One driver's refusals ended in the seconds in which its compilers finished, with 55% still withheld.

No method stands out. The dearest, the constructor of `Submission`, took 5% of the time. But [the servers' options for less inlining](../host/compiler.md) help as much here:

| One local run each, of 45 s | The optimizing compiler, core-seconds | Its cores from second 30 on | The loops' cores |
|---|---|---|---|
| Default | 35.5 | 0.45 | 0.50 |
| Less inlining | **14.1** | 0.07 | 0.48 |

The first run also printed its compilations. **A library cannot set these options,** so the guide recommends them, and the benchmark's drivers now have them. Figures from before are without.

## Together

These are single runs with 40% withheld for 21 s, after 50 s of warm-up. The second has the naps, the gateway's longer beat and the first two cures, but not the compiler's options.

| | The driver's cores | `status`, visible p50 and p99 in ms | Failed calls |
|---|---|---|---|
| Before | 1.19 | 48; 4,030 | 0 |
| After | 0.73 | 41; 130 | 0 |

With 60% withheld, 0.8 cores are left, which is less than the work. The old client then failed a quarter of its calls, and one with only the naps and two loops failed two fifths, in one run each. We did not repeat that with the cures.

## What is left

A folder that yields gets little time on a full machine, so the loops then fold for themselves, and hold up their connections for milliseconds. Two thirds of the bodies go to the pool there, since a stopped thread looks like a body that blocks.
