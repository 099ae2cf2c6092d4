# An idle loop runs bodies and callbacks

**Status: current.** A loop that many connections share now also [naps](napping-loops.md), and reads four sockets in a pass.

## The problem

On 46 machines a driver's loops ran for 0.71 cores and awaited a core for 0.82, and its workers 0.25 and 0.37. Switching and waking threads was 16% of its profile. An asynchronous call changed threads four times: from its caller to a worker, to the loop, and after the verdict to the loop and a worker. A holder's rerun changed three times. The prototype does all on the thread that reads the socket.

| For one driver of `peak` | The prototype | Before | Now |
|---|---|---|---|
| Threads that a frame wakes | 1 | 1 | 1 |
| Threads that a call wakes, beside the one that its verdict does | 0 | 3 | 1 |
| Threads that a turn's grant wakes, for an asynchronous call | 1 | 3 | 1 |
| System calls for a frame, beside the wait | 1 | 2, with the one that spares acknowledgements | 2 |
| Copies of a delivery, after the kernel's | 1, in place | 3: decrypting, the message, the tail. A fold then writes about 130 bytes of pages for it | The same |

## Options

| Option | Verdict |
|---|---|
| Run bodies on the loop | A body may block, or wait for its own connection |
| Let a worker lock the connection and send for itself | It saves one change of the three, and every link would need a lock |
| A worker that spins | [Tried before](cheap-deliveries.md#what-failed), without gain |
| **Lend the loop's thread, and have a stand-in take the loop over if it stays away** | Chosen. Go's runtime does the like for a thread in a system call |

Netty asks `inEventLoop` who owns a loop, and its handlers may change threads, so `LendingEventLoop` only has to answer that with the present driver. A task that blocks holds the loop up for 4 ms, once, or not at all if it blocks in the library, and its successors go to the pool for up to 5 s. The stand-in wakes 250 times a second while tasks are lent, and never otherwise.
A loop lends at most a third of its time, and none if over 16 tasks wait. So a client that runs flat out uses its workers as before. Beside Netty 4.1 nothing is lent.

## Measured

`peak --scale 0.05 --writers 20 --secure --gateways 1`, with the driver on four cores of a busy EPYC. Lending was switched every two seconds. The collector and the compiler are left out.

| Loops | Lending | Cores | Awaiting a core | Sleeps a second |
|---|---|---|---|---|
| 4 | No | 1.24 | 1.24 | 12,300 |
| 4 | Yes | 1.16 | 1.09 | 10,000 |
| 1 | No | 1.07 | 0.22 | 7,700 |
| 1 | Yes | 1.03 | 0.18 | 4,500 |
| 2, in a run of its own | Yes | 1.19 | 0.43 | 5,600 |

**The number of loops matters more than lending.** The benchmark had given a driver one for each core, against the library's default of half as many, and now follows the library. One loop would be 60% busy, which leaves too little for a backlog.

A pass of a client's loop now reads at most eight sockets, so a grant's body does not wait for a whole beat's frames. On 46 machines a holder's rerun took 2.0 ms on average before that, and 0.5 after, though the drivers also got warm heaps in between. They then took 23.7 cores. By itself the limit could [starve the sockets](../../bugs/a-starved-client-sweeps-and-reads-nothing.md).

On 46 machines, in single runs on different hosts, the drivers took 26.4 cores, where they had taken 29.5. In the median driver, loops and workers together ran for about 0.8 cores and awaited one for about 0.5, against 0.96 and 1.19. All stalls of a driver in that run were on those that had a growing ZGC heap, in the second of a young collection.

Lending was then switched four times a second on 46 machines, with two loops. These are means of all drivers, with each run counted as 10 ms at most and each answer as 50.

| In ms | Lending | No lending |
|---|---|---|
| A first run, until it is sent | 0.67 | 0.65 |
| A rerun | 0.68 | 0.82 |
| From sending until the verdict | 14.7 | 14.2 |

**So lending does not make an ordinary call quicker there.** It shortens a rerun, which is what a hot key waits for, and saves a twentieth of the processor time by the table above. We had expected much more of it. Most of the gain in waiting must have come from fewer loops, shorter passes and warm heaps.

## What is left

By a profile with two loops, a driver's time goes to:

| | % |
|---|---|
| The kernel's reading, sending and waiting, on the loops | 17 |
| TLS and Netty | 9 |
| Appending to tails, and downloads | 9 |
| Folds | 10 |
| The rest of a frame, with the watcher | 7 |
| Bodies, and the loop's part of calls | 15 |
| The collector and the compiler | 12 |
| The benchmark: pacing 8, browsing and recording 6, inspecting 3 | 17 |

Nothing there is large, and most of it waits for memory, as 158 connections take turns on a core. Three more designs were counted and not built. Indexing a tail only when it is read would save about 1%, and appending several frames at once at most 4%, at twice the price of a read. Gathering a service's attempts for 2.5 ms would save 3% of the packets. Loading all of a section's lines of the tail before it is appended made that a fifth slower, switched, both here and on 46 machines. Half of the former cost needs fewer frames.
