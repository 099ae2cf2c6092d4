# Why `schedule` had a longer tail in 0.6.0

**Status: current.** Most of the regression was the benchmark's own. A rest is not traced.

## The problem

On 32 quiet cores, the visible p99 of `schedule` rose from 32–56 ms in 0.5.0 to 279–467 in 0.6.0, while its median fell a little.

## The benchmark had changed

`6ce0ce604` halved the client loops that the benchmark gives its drivers. The library's default did not change. A tester gave both releases both numbers, with 400 writers on eight cores of a busy machine. These are visible p99s in ms, each of one run.

| | 8 loops | 4 loops |
|---|---|---|
| 0.5.0 | 185; 143 | **766; 1,036** |
| 0.6.0 | 218; 186; 211 | 389; 317 |

Every writer applies every commit, on its loop. With half the loops, the wait for a watcher grew from 6 ms to over 40 even in 0.5.0, so we infer that they are then full. **The drivers of closed loops have a loop for each core again.** Those of `peak` [do better with the library's default](../client/napping-loops.md). Figures of 0.6.0 that came from full loops are not to be compared with later ones.

## What is left

With eight loops, 0.6.0's p99 is still about a quarter longer, and a watcher waits 16 to 23 ms where it waited 6 or 7. Its servers took 3.4 of the eight cores and 0.5.0's took 2.2 to 2.4, for as many frames and no more commits. The drivers got a core less. So the rest may only be that servers and drivers share their cores, and need not show where they do not.

We then gave each release 20 s of warm-up, and counted its threads' processor time, which a busy machine disturbs less than latency. Each row is one run of 10 s, with eight loops on eight cores that other work shared.

| | Commits a second | p50; visible p99, ms | Servers' µs a commit | Of those: lanes; groups; compilers | Drivers' µs |
|---|---|---|---|---|---|
| 0.5.0 | 10,275 | 34; 160 | 200 | 66; 32; 36 | 524 |
| Between 0.6.0 and 0.7.0 | 12,016 | 25; 191 | 201 | 57; 27; 40 | 427 |

**So the servers' extra core was not there,** and a commit cost the drivers less. We suspect that it was the compilers' in a shorter warm-up, as they still took half a core here, but the code differs too. A p99 that is a fifth longer remains, beside a median that is a quarter shorter. One such pair cannot tell that from noise. If it is real, look at the drivers' loops, which now run bodies and callbacks too: they took 283 µs a commit for 241, and the workers 13 for 246.

## What did not explain it

- `git bisect` was led by noise to a commit that changes only a test. Four commits from before `6ce0ce604` also had 375 to 1,032 ms.
- A send window of 4 MB ended all net changes, and left 324 ms.
- With 200 writers on three cores, the releases could not be told apart.

Only a quiet machine can settle the rest, with both releases taking turns.
