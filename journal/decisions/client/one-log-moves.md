# What limits `moves`

**Status: current.**

**All three goals are missed, and no local change brings them near.** In [the release's runs](../../runs/0.4.0/reports/one-machine.json), made by [release.py](one-log-moves/release.py), one client makes 119,000 to 148,000 moves a second, for a goal of 260,000. Four make 162,000 to 173,000, for 205,000. A move costs the servers 29 to 39 µs, for 23.

## The limits

[threads.py](one-log-moves/threads.py) prints a run's busiest threads and stages. These are short runs on 32 virtual cores, before the changes below.

| | Thousand a second | The client's loop | Its lane | The leader | Runs a commit |
|---|---|---|---|---|---|
| One client | 115; 129 | 74%; 77% | 75%; 78% | 60%; 63% | 1.10 |
| Four clients | 120 | 60% | 53% | **100%** | 1.66 |

- **One client is limited by three threads in a row, of 5 to 6.5 µs a commit each.** None is saturated, as calls travel in convoys: of a cycle of 7.9 ms, 4.3 pass until the verdict, 0.9 until the view, and 1.9 until the callback.
  But smaller convoys make each commit dearer. With all the switches below that break them up, the lane was 95% busy at 118,000. With 2,048 calls in flight, the client's loop was 89% busy at 107,000. The goal needs about 3 µs in all three.
- **Four clients are limited by the leader.** About a third of its time goes to losers and reruns. With 384 calls in flight for each client there are 1.19 runs a commit, and the rate is 143,000, with the leader still 91% busy. The visible p99 then falls from 250 ms to 34.
- **The servers' 35 µs** are the three threads for objects 9.1, the three for the group 7.7, the lane 6.3, the logs 3.6, history 2.7, the hub 2.4, compilers 2.1, collectors 1.2 and checkpoints 0.9.
  Two fifths of the first are the prefetcher's waits for memory. History took 6 to 9 µs in the first one to three runs on each machine, and about 3 afterwards. We guess that the host had yet to back the page cache.

## What was kept

| Change | Its gain by itself |
|---|---|
| A hub drops a copy that nobody holds once it has folded more bytes into it than the copy has, but not within the tail's age. It used to keep each for a minute | The gateway that had loaded the data spent 0.23 to 0.27 cores on such copies, or 2 µs a move, unless the client happened to use it too. A process that returns to a small, busy share after 10 to 60 s now waits for a new copy |
| The prefetcher loads a page's first slots in a loop of its own | 1.7% and 2.3% of the servers' time in two runs, each within its error |
| History is recorded without decoding the commit | 350 of 1,860 bytes of garbage in [DecidingCost](../store/one-log-deciding/DecidingCost.java). Decoding was 4% of that thread, but no gain in time showed on a busy machine |
| The ledger removes late verdicts in one walk of their tree, for three | Not timed. Removing was 4% of the leader or more with four clients |

All four together, in three alternated runs of 6 s, with one client and no violation:

| | Before | After |
|---|---|---|
| The servers' µs a move | 45.5; 36.6; 36.3 | 33.9; 33.0; 34.2 |
| Of that, the threads for objects | 9.3; 9.6; 8.8 | 8.0; 8.0; 7.9 |
| The hubs | 4.7; 2.7; 4.3 | 2.8; 2.3; 2.5 |
| Thousand moves a second | 124; 122; 133 | 130; 130; 124 |

The first figure was the machine's first run, in which history took 8 µs. So a move is about 7% cheaper, and the rate is as it was.

## What was not

[switches.patch](one-log-moves/switches.patch) applies to the commit "Remove late verdicts in one walk of their tree". It sets its switches anew six times a second, in a balanced pattern, so that one run of 20 s gives each one's effect, with half of the others on.
That works, and spares comparing machines. But the standard error was still 2 to 3%, and a switch that cannot have mattered, `w`, once showed −5.0.

| Switch | | Effect on the rate, % |
|---|---|---|
| `a` | The client prefetches the calls of a packet's verdicts | −3.2; +1.8; +0.2 |
| `b` | And the tails of its sections | +1.4; +1.3; −4.5 |
| `c` | The pool calls up to four threads at once | +0.2; +2.9; +7.5. Four clients: −1.5 |
| `d` | The client sends after 32 runs, for 128 | +1.0; −1.1; +3.9 |
| `e` | It writes to its socket at once | −0.9; −2.5 |
| `f` | It sends waiting runs after each frame | +2.8; +1.1; +6.1 |
| `g` | Workers spin for 0.3 ms before they sleep | −0.6; −0.9 |
| `h` | Batches of 56, for 128 | +2.4. Four clients: −3.8 |
| `t` | A batch goes beside another from 40 commands, for 128 | +1.2. Four clients: +0.7 |
| `l` | The leader flushes its messages after each batch that it applies | +3.2. Four clients: +1.2 |
| `m` | A frame stops after 80 of the process's commits | +4.6 |
| `r` | A session's socket is read once in a pass, for 16 times | +6.5 |
| | **All of those but `e` and `g`, together** | **+4.9,** for 3.6% more of the servers' time a move |
| `v` | The loops spin for 1 ms before they sleep | +6.3, for 55% more of it |
| `z` | Workers yield after four tasks | −4.8 |
| `w` | History reuses its buffer | −1.6; −5.0 |
| `k` | A rerun with other keys gives up its rank, and so goes in a bundle | Four clients: +3.9 |
| `q` | At most 400 attempts in flight for each client | Four clients: +5.1 |

**Our wrong guesses.** We took the convoys for the cause, and breaking them up only moves the limit to the cost of a frame for each share. We suspected wake-ups, and they are 6%.
And prefetching in the client has now failed for the [third time](../store/waves.md): the profile moves into the prefetcher, and the sum stays.

## A limit on losses

The client's limiter lets 120 ms of queue build, and four clients make losers long before that. `ContentionLimit` takes a sixteenth off the attempts in flight after each round in which over one verdict in twelve was a loss to another process.
It stops at 256, or at a factor times the best rate times the round's quickest commit, so that a long link stays full. These are alternated runs of `moves --clients 4`, in thousands a second.

| Factor | One machine | Another, whose host at first withheld most of the time | Runs a commit | The leader | Visible p99, ms |
|---|---|---|---|---|---|
| No limit | 131; 136; 143 | | 1.67 | 100% | 213 to 219 |
| 2 | 158; 170; 170 | 25; 140; 165 | 1.33 | 99% | 60 to 68 |
| 1.25 | | 34; 149; 162 | 1.15 | 86% | 52 to 60 |

The last three columns leave the starved runs out. With 2 the leader still has a queue, and with 1.25 it idles, so **we chose 1.5.** On a third machine that made 173 and 162, at 1.2 runs a commit.

**It costs fairness.** The floor follows each process's own rate, so nothing evens the processes out: Jain's index over the four was 0.97 and 0.87. A call that waits also crosses the loop once more.
Only a unit test covers a long link. The TypeScript client has no such limit.

Reading a varint [eight bytes at once](one-log-moves/varints.patch) lost. A number of one byte and one of four took 8.0, 8.7 and 8.2 ns, against 3.7, 5.4 and 3.2. We suppose that the processor guesses the old loop's branches, and so need not wait for the length.

## The gateways under `peak`

Nothing was gained. We profiled one lane that also ran its hub, with TLS, under a quarter of `peak` on five gateways. The kernel's `send` took over a third of it, encrypting about a tenth, making frames 7%, folding 7% and downloads 4%.
So only fewer frames would save much. A beat of 40 ms would halve them, but add up to 20 ms to an ordinary p99 that already misses its 60 on many machines. It was not run.

## Forty minutes of heap

[heap.py](one-log-moves/heap.py) ran a quarter of `peak` on `b1635bc9a`, with heaps of 1.5 GB and 2 GB of history. **We found no leak, but the goal is not shown.** The machine was overloaded, so the run carried only 6,000 to 12,000 of the 16,500 commits a second.
In its last minutes other work took most cores, and it carried a few hundred. We stopped it before its checks had ended. [These are all samples](../../runs/0.4.0/reports/forty-minutes.txt).

| Live heap, MiB | Minute 10 | 36 | 40 |
|---|---|---|---|
| Stores | 460; 426; 379 | 415; 416; 449 | 392; 384; 437 |
| Gateways | 187; 212; 323 | 335; 239; 195 | 379; 347; 322 |
| All | 1,986 | 2,049 (+3%) | 2,261 (**+14%**) |

A store's heap swings by up to a quarter between samples, with no trend. We suppose that the larger gateway has the reader of all shares, and that the starved clients at the end made all three copy every share. Each store's folder stayed at 2.7 GB from minute 8, when its history was full.

In two earlier tries a driver ran out of its heap, which was half the default, after 14 and 29 minutes. That was before the benchmark stopped keeping snapshots for reads that wait. In this run a driver held 6.2 GB from minute 3 to 33, and 7.6 once it was starved.

## What is left

None of this was built.

1. **The lane keeps a table of attempts as the leader does,** in place of a dozen objects for each. Taking attempts and verdicts is two thirds of its time, and the digest a tenth.
2. **The client applies frames on a second thread.** Sections, verdicts and endings are 42% of its loop.
3. **The leader says no straight from its table.** Losers and reruns still become objects, for an eighth of its time with four clients.
4. The log's thread waits for a core a quarter of the time, on a machine that is mostly idle. That is about 0.1 ms each time that it is woken, and we did not find out why.
