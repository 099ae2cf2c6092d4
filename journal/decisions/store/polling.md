# Polling: a handoff is mostly threads waking up

**Status: replaced.** Polling was deleted: see [deleting-on-the-servers](deleting-on-the-servers.md). The code is in commit `1817023`.

## The problem

With 400 writers on one object, Hawser did 470 commits a second on a machine where PostgreSQL with backoff did 788. Commits on one object go one at a time, so the
rate is one over the handoff, and that had to halve. I stamped the monotonic clock at 23 points in all processes. The code's own work was a small part.
A handoff passed through a dozen threads, each asleep, and each step from one to the next took 50 to 200 µs: in a virtual machine an idle core halts, and both the
waker and the woken pay the hypervisor for starting it again.

All figures are from idle virtual machines with 32 cores (AMD EPYC), one run each of 10 + 6 s, with the probes in. **Those machines differ by a factor of two**, so compare only
within a table.

## The disk was not the answer

Three threads each wrote 1,200 bytes to a file of their own and synced it, at the same moment, 1,500 times. The median time until the second was done, which is what a commit waits for:

| µs | One writer alone | The second of three |
|---|---|---|
| Append, `fdatasync` | 254 | 408 |
| Overwrite, `fdatasync` (what the log does) | 162 | 289 |
| `O_DIRECT`, `fdatasync` | 139 | 265 |
| `O_DIRECT` and `O_DSYNC` | 138 | 312 |
| `mmap`, `fdatasync` | 405 | 897 |

Direct writes might save 25 µs, for aligned buffers and a second path through the log. Not built. Three replicas on one virtual disk queue behind each other,
and that **0.3 ms is the floor** of a handoff on one machine.

## How much is there to win?

As an experiment, loops polled their sockets for a while after any work, instead of sleeping. Each row adds to the one above.

| | Commits a second | Attempt arrives, until applied | Applied, until the next arrives |
|---|---|---|---|
| As it was | 470 | 854 µs | 1,043 µs |
| Heaps touched beforehand, in huge pages | 681 | 659 | 685 |
| Store, log, hub and network threads poll | 897 | 459 | 556 |
| Lanes poll (one to a server) | 1,008 | 441 | 435 |
| The clients' loops poll (two to a JVM) | 1,372 | 418 | 245 |
| Bodies run on the loop | 1,552 | 411 | 182 |

Polling without `Thread.yield` between polls gave 747 in place of 897. I suppose that the kernel puts woken threads on the poller's core.
The last row is not for sale: a slow body would stop the connection. Nor is polling everywhere, which took 15 cores in the servers alone and would take
them under any load at all.

## What we built

Threads poll only where many wait for one thing that is about to happen (`Loop.stayAwake`):

- The batch of a turn that others queue behind is *urgent*. The leader's loop and log poll for 2 ms, and so do the followers' if the last such batch came within 2 ms.
- While that batch replicates, the leader tells the next holder's lane that its turn is *near*, and the lane tells the process. Lane, hub and the client's loop poll for up to 1 ms.
  This costs two packets, so it is done only while handoffs take under 2 ms.
- A quarter of a JVM's cores may poll at once, so none on a small machine. A poller offers its core between polls, and rests if another thread keeps it for a millisecond (`Vigil`).

Separately, the log's thread got sockets of its own. It had been meant to send acknowledgements itself, but the mesh passed them through the network thread, which cost every commit a wake-up.

| On one machine, a slower one | Commits a second | Servers' cores |
|---|---|---|
| Polling switched off | 469 | 4.5 |
| Urgent batches | 651 | 7.7 |
| and the notice to the lane | 734 | 8.1 |
| and to the process | 787, 663 | 8.7 |
| The same, without the early frame | 824 | 8.7 |

The *early frame* brought the next holder's view up to date along with the notice, so that its grant carried one commit only. It showed no gain, and is gone.

**The price is about four cores across the three servers while a storm lasts**, and only cores that were idle. A lone writer gets no polling, as nobody waits behind it.

## After the shortcuts

With turns going straight to the leader's server, a grant's frame repeats what the main session has brought since the process last told its view, up to 100 ms of entries.
The process now tells it on hearing that its turn is near: 1,060 a second against 983, one run each. Keeping the holder's lane awake until the verdict gave 1,107, which
is within the noise, and was left out. [turns](turns.md) has the final figures.

## Only when there is little else to do

At first every turn that others waited for polled, and every client polled after any grant. That served `storm` and hurt the main job: in `peak --scale 0.25` the threads are
awake anyway, and the cores are wanted. Now a leader asks for polling only while over 60% of its commands are such turns. In three alternating runs the worst class's p99 went from
48, 37 and 133 ms to 34, 34 and 32, and `storm` stayed at 925 to 1,060 commits a second. We had measured polling only on the workload that it was for.
