# What a delivery costs the Java client

**Status: current.** It refines [client-views](client-views.md), whose pages and tail stay.

**Keeping a copy now costs under twice the prototype's in-place update, where it cost over three times. But a driver of `peak` is only a tenth to a sixth cheaper, and `moves` is no faster.** The aims were half the cost, and 250,000 moves a second. Both are missed. Most of what is left is paid for each frame and each wake-up, and not for each delivery.

## The problem

On 46 machines the clients of full `peak` took 30 cores, and the prototype's took 7. Half of the workers' time was folding, and a body waited over a millisecond for its thread.

`bench peak --scale 0.05 --writers 20 --secure` is one driver of that run: 158 connections, 3,000 commits, about 150,000 entries with 300,000 changes, and 11,000 frames a second. Unless a figure says otherwise, it is from four cores of a busy Xeon, which the servers shared, under Shenandoah on JDK 25. The same build took between 0.8 and 1.1 cores there, so whole runs compare only roughly. *Switched* means that the variants changed twice a second within one run, and a thread's time was summed by variant. With no change at all, that showed differences of 1%.

| Cores, by one profile of each | Before | After |
|---|---|---|
| Folds | 0.19 | 0.07 to 0.10 |
| Appending to tails | 0.08 | 0.06 |
| The end of a frame, with the watcher | 0.06 | 0.05 |
| The loops' system calls | 0.12 | 0.12 |
| TLS and Netty | 0.14 | 0.12 |
| The loops' calls, and the rest | 0.11 | 0.11 |
| Bodies, of which the check of key types was a fifth | 0.15 | 0.12 |
| The workers' sleeping and waking, and callbacks | 0.07 | 0.06 |
| The benchmark: browsing, inspecting, pacing and recording | 0.18 | 0.18 |
| The collector | 0.11 | 0.09 |

## The roofline

- **A delivery.** A copy is out of the cache whenever it is used, and a miss takes about 170 ns there. An update in place needs the index and the object: the prototype takes 526 ns for an entry, which is 0.08 cores at our rate. Appends and folds together took 0.27, and now take 0.13 to 0.16.
- **A fold** reads and writes 2.1 MB of pages, and clears and reads a tail of 1.2 MB, for 16,000 changes. That is 440 bytes a change, or 110 ns at one core's bandwidth. It takes 340 to 400.
- **A frame** costs about 25 µs in the kernel, TLS and Netty, whatever it holds.
- **The whole driver.** The prototype's took 0.24 cores on the same cores. It has no TLS, no mapping, no handover between threads, no downloads, and neither browses nor inspects. Those parts alone are about 0.45 of our cores. So unless those get cheaper too, the floor for the same work is near 0.7 of the former 1.2 cores.

## The changes

[`DeliveryCost`](cheap-deliveries/DeliveryCost.java) gives a yard's changes to 300 copies in turn. The three builds ran side by side, twice.

| For a change, in ns | Append | Fold | Bytes of garbage | A cold read |
|---|---|---|---|---|
| Before | 98; 114 | 477; 611 | 499 | 1,974; 2,133 |
| Change 1 | 88; 108 | 405; 526 | 474 | 1,779; 1,930 |
| Changes 1 and 2 | 91; 111 | 337; 404 | 319 | 1,923; 2,118 |

1. **Fewer instructions.** Cursors keep their state in registers, and compare eight bytes at a time. The sort deals out numbers that hold seven bytes of each key. A fold skips a patch that the next one supersedes, and merges the last straight into the page. A hot object's superseded change is overwritten in the tail, so no entry is parsed three times. The servers share the cursors and the merge. Their gain was not measured.
2. **A busy share's tail may be half as long as its pages,** up to 1 MB, and not a quarter. A yard's copy then takes 3.3 MB in place of 2.7, and reads lose what change 1 gave them. A quiet share, and one under 256 KB, is as before.
3. **Folds have threads of their own,** one for every four cores, which also make the next tail. The system makes a thread that has just computed for milliseconds wait longer for a core, and a worker was often such a one. This is the wait of the executor's tasks in µs, as mean and p99, switched in three stretches of 20 s:

   | Folds run | | | |
   |---|---|---|---|
   | On the workers, and yield (as before) | 191, 3,164 | 133, 2,894 | 71, 1,689 |
   | On the workers, and don't | 257, 4,894 | 239, 4,936 | 95, 2,309 |
   | **On their own thread, and yield** | **70, 1,150** | **97, 2,141** | **45, 725** |
   | On their own thread, and don't | 106, 2,374 | 139, 2,744 | 56, 1,088 |

   The first row had 1.4 to 2.7 times the third's mean. On quiet cores the gain is small, as the last table shows.
4. **The check of a key's type remembers its sample,** and asks the tail whether that key has changed. It fell from 3% of a driver to 1%. An empty collection used to make every version fold, and its share keep a short tail. It now costs a look at the new changes. No workload has such a collection, so that was not timed.
5. **A client writes past the pipeline under TLS,** as a gateway does. It had chosen its writer before the handshake ended, and so never got the direct one. Switched, that saves 3.5% of the loops.
6. **Not timed alone:** a loop reads at most 128 KB from a link in one pass, where a download could take 1 MB. Keys, attempts and runs make about 1.5 KB less garbage for a move. The total for a move still measured 13 KB, against 13.7.

## All together

Old and new alternated on 32 quiet cores of an AMD EPYC, with no other change between them. The driver of `peak` had four cores. The old build's first run passed its time limit, while the host withheld processor time.

| | Before | After |
|---|---|---|
| The driver of `peak`, cores | 1.35; 1.30 | 1.18; 1.19; 1.23 |
| Of that, loops | 0.63; 0.61 | 0.56; 0.57; 0.59 |
| Workers and folds | 0.36; 0.35 | 0.29; 0.29; 0.29 |
| The stage `running`, mean in ms | 0.26; 0.26 | 0.22; 0.23; 0.22 |
| `moves`, thousand a second | 108; 116 | 115; 113; 105 |
| Its loop, cores | 0.80; 0.81 | 0.81; 0.82; 0.80 |

In two single runs on 46 machines, whose hosts differed, a driver's threads took 1.68 cores before and 1.40 after. Of that, workers and folds took 0.48 and 0.35.

`bench api` on 1,000 and 100,000 objects, side by side, showed no call that was slower beyond its noise. It has one connection, and covers opens, gets, scans and live queries. Listing all keys of a map is three times as quick.

`storm --computed --writers 100` tests the new way of dropping superseded changes. In alternating runs the loops took 32.4 and 24.5 µs a commit before, and 31.1 and 31.9 after. So they may have become a little dearer there, which that noise cannot settle.

## What failed

| Tried | Result |
|---|---|
| [Loading the last frame's shares at the start of the next](cheap-deliveries/prefetch-and-shared-buffers.patch), so that their misses overlap | Switched: nothing under Shenandoah, and 2% of the loops under ZGC. We had counted seven misses in a row for each section, and expected 6% |
| One buffer for all of a loop's reads, and TLS from heap to heap (the same patch) | 1 to 2% of the loops, for 130 lines |
| Loading a tail's next lines before a section is copied | 2% slower |
| [A hash directory of the pages](cheap-deliveries/page-directory.patch), in place of the way down their tree | A cold read took 1.7 µs for 2.6. But switched in `peak` it saved 4.5% of the workers and nothing of browsing, which is 1% in all, for a second path and 90 KB a copy |
| Tails twice as long for small busy shares too | A fold took 284 ns for 374, and a read 1,995 for 1,676. `moves` reads three times as much as it changes |
| [A worker that spins from an early grant until the holder's run](cheap-deliveries/worker-on-standby.patch) | No gain on four crowded cores. Hosts with idle cores and dear wake-ups were not tried |
| ZGC in place of Shenandoah | The same cost, within the noise. We had suspected Shenandoah's pacing for the bodies' waits, and its log showed none |

We expected most from change 1, and it gave a seventh of a fold. A fold mostly waits for memory.

Two designs were counted and not built. **Updates in place with undo records** would save at most the gap to the prototype and some of the reads and collections, which is about a seventh of a driver. They would cost free snapshots and ordered scans. **Running a holder's body on the loop** would save two wake-ups, but a body may block, and would then stop every connection of that loop.

## What stands in the way

- **In `peak`, frames and wake-ups.** A driver's threads wake 15,000 times a second. On the EPYC the pacer, which does little but sleep and wake a worker, takes 30 µs for a commit. The loops are half of the cost, and appending is an eighth of the loops. Fewer frames are the one large lever: a beat of 40 ms, switched, saved 15% of the loops, and costs up to 20 ms of the visible p99.
- **In `moves`, the loop.** It took 7.1 µs a commit and was 81% busy, so it ends near 140,000 a second. 250,000 need 4 µs. Frames' changes are 8% of it, and sockets 9%. Three quarters are the steps of calls, which have no hot spot, and read some twenty objects that another core wrote. That takes one flat object for a call, or several loops for a connection. The gateway's lane was 73% busy, so it would be the next limit.
