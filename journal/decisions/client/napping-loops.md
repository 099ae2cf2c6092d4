# A crowded loop naps, and urgent links pass it

**Status: current.** It goes on from [lending-the-loop](lending-the-loop.md). [A starved client](a-starved-client.md) has what was done for a process that is short of time.

**A driver of `peak` sleeps 2,200 times a second where it slept 9,900, and sends a third fewer packets. The goal of 15 cores for all clients is missed.** On 43 machines they took 22.6, and 20.0 with [less inlining](a-starved-client.md), where they had taken 23.4 to 28.8 on other hosts.

## The problem

At half of the rate the clients took four fifths of their time, so most of it seemed to be for packets and wake-ups. And a holder's grant stood behind a whole beat's frames for the other connections of its loop.

`bench peak --scale 0.05 --writers 20 --secure --gateways 1 --jvms 1` is one driver of the full run. The local figures are of that, on three cores of a busy Xeon, with the servers on two others. *Switched* means that the variants took turns, a second each, within one run.

| Of a driver's 1.15 cores, by one profile | % | What must stay, by our estimate |
|---|---|---|
| Sleeping and waking: the loops, their stand-ins, the pacer and whom they wake | 22 | 5 |
| Reading 9,200 packets, with TLS | 11 | 7, at the longer beat |
| Writing 3,700 | 6 | 4 |
| Appending, and the end of each frame | 18 | 13 |
| Folds | 7 to 15 | The same |
| Bodies and calls | 15 | The same |
| The benchmark's browsing, recording and inspecting | 12 | The same |
| The collector | 5 | The same |

So wake-ups and packets could give about a third, and the goal needs 44%.

## The design

`CrowdedSockets` calls a loop *crowded* while 16 or more of its sockets are read within 100 ms, and packets come over 500 times a second. A process with one connection, or a few, is never crowded and behaves as before.

- A crowded loop sleeps for the rest of each 2 ms on a second epoll set, which has only the *urgent* links. Those are shortcuts, and a main session while its process knows of a hot key, or one of its calls awaits or holds a turn. A task from another thread ends the nap. Timers and new bodies wait for its end.
- Each pass looks at the urgent set first, and then reads four other sockets, where it read eight.
- The body that an urgent message sets off runs next, and stays on the loop even while a burst has sent the others to the pool.
- A link that is not urgent writes at most every 4 ms.
- The stand-in looks every 12 ms, and not every 4. So a body that blocks outside the library holds a crowded loop up for that long, once.

| Option | Verdict |
|---|---|
| Sleep without watching any socket, as a gateway's lane does | A holder would lose up to 2 ms |
| `SO_RCVLOWAT` on the other sockets | The loop would have to try every one after each nap |
| A thread for the urgent links | A connection's state belongs to one thread |
| Gathering attempts in every client | Not built. A few threads that each await their answer would lose up to three quarters of their rate |
| [A holder's loop that spins](napping-loops/spinning-holders.patch) from the news that its turn is next | Switched on 43 machines, it gained nothing |

## Each change by itself

Switched, with four loops. The machine was busy, so trust the counts more than the cores.

| | Sleeps a second | Loops, cores | Pacer | All awaiting a core |
|---|---|---|---|---|
| No naps | 9,009 | 0.65 | 0.093 | 0.85 |
| Naps of 1 ms | 6,947 | 0.62 | 0.068 | 0.51 |
| **Of 2 ms** | 5,407 | 0.54 | 0.070 | 0.38 |
| And the pacer wakes at most once in 1 ms | 4,030 | 0.58 | 0.039 | 0.20 |
| Both, with naps of 4 ms | 3,072 | 0.61 | 0.044 | 0.41 |
| Both, with two loops and the stand-in's longer gap, in another run | 2,221 | 0.54 | 0.041 | 0.10 |

| Switched, with two loops | Without | With |
|---|---|---|
| Gathering: packets sent a second | 3,630 | 2,407 |
| The loops' cores | 0.515 | 0.498 |
| `TCP_QUICKACK` only after a long gap and on every eighth read: acknowledgements a second | 3,778 | 3,747 |
| The loops' cores | 0.539 | 0.518 |

Two of these changes are the benchmark's, and not the library's. The pacer now starts what is due in each millisecond together, as the prototype does, and the delay counts in the latencies. And a driver of an open loop has the library's number of loops again, while closed loops [keep one for each core](../verify/the-drivers-loops.md).

**It costs an ordinary call on a crowded loop about 2.7 ms.** Its confirmed p50 was 4.8 ms before, 6.7 with naps and 7.7 with gathering too, in separate runs.

## On 43 machines

Each column is one run, and the hosts differed. The last has the gateways' longer beat too, so it does not tell the two apart.

| The median driver | 0.6.0, two loops | Before, four loops, in a storm | After |
|---|---|---|---|
| Withheld | 5% | 14% | 11% |
| Loops: running + awaiting a core | 0.71 + 0.31 | 0.80 + 1.29 | 0.60 + 0.18 |
| The pacer | 0.10 | 0.09 | 0.05 |
| Packets in and out a second | | 16,500 | 12,500 |
| All drivers' cores | 23.4 | 28.8 | 22.6 |

We have no figure for the grant's wait in the loop by itself. `CrowdedSocketsTest` counts that an urgent socket waits for four reads at most.

## Wrong guesses

- At first only turns made a session urgent. On 43 machines a hot entry then missed the number even in calm seconds, with a p99 of 85 to 130 ms: it may need three attempts, and each took about 20 ms with all the naps on its way. So writers of hot keys no longer wait. That came after all the figures on this page, and was not measured by itself. It wakes a driver for some 20 more sessions.
- We expected the request for delayed acknowledgements to work only if it was made before a read. For frames every 20 or 36 ms and a probe every 250, it made no difference whether it came before or after: 0.44 to 0.49 acknowledgements for a frame, and 0.46 to 0.51 with no request at all. The probes keep the kernel waiting.
- We expected naps of 4 ms to be cheaper than those of 2. No gain showed.

## What stands in the way

After these changes, sleeping and waking are 5% of a real driver. The rest is flat, and most of it waits for memory: folds 13%, bodies 11%, appending 9%, reading with TLS 8%, writing 6%, the compiler 5% and the collector 5%. The benchmark's own threads are 17%, or 3.6 of the 22.6 cores.
A section of a frame costs about 2 µs to append, whatever it holds, since six objects on the way to its tail are out of the cache. [Prefetching them has failed](cheap-deliveries.md#what-failed). Only updates in place, or a longer beat, would take much more.
