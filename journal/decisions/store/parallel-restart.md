# A restart on all cores

**Status: current.** [quiet-background](quiet-background.md) has later changes to the replay and to the objects' thread.

## The problem

With 2 million objects, 13.5 s passed on real machines from the start of all stores to the first commit. The goal is 6. The checkpoint was loaded on one thread.

## The roofline

A restart is bound by processor time, and most of that is not the data's. One store with a checkpoint of 560 MB and as much log took these core-seconds until it was ready:

| Compilers | Replaying objects | Warm-up | The main thread; of that, reading the log | Loading objects | The group's thread | The collector | Reading the checkpoint |
|---|---|---|---|---|---|---|---|
| 7.3 | 3.2 | 2.1 | 1.55; 0.4 | 1.5 | 0.7 | 0.7 | 0.4 |

The data's part is about 6 core-seconds, or 1 s on six cores. But the first 2.5 to 3 s pass before the store listens, mostly on one thread, and then the compilers take one and a half cores.

**The protocol adds little.** In the simulation a call commits 0.3 to 0.8 s after the stores' start, with one group or three, after outages of 3 to 40 s (`RestartOfAllStoresTest`). The election runs beside the replay, and nothing waits for the history.

## What changed

| Change | Gain by itself |
|---|---|
| **Helper threads load the shares** (`ParallelLoad`), while one thread reads and checks the blocks. The state is installed, and the replica votes, only when all are in | From listening to the election: 1.2; 1.2; 0.9 s became 0.8; 0.5; 0.7, on six quiet cores with 534 MB. It takes about 0.5 core-seconds more |
| **The group's thread finds each helper's entries** in a replay. Each helper had parsed all commits, and sorted all shares for each forgetting of deletes | The helpers took 5.1; 5.0; 4.6 core-seconds for 6.2; 5.4; 5.4, with the loading. The group's thread took 0.15 more |
| The log is read into buffers that are used again | Two thirds of that step's garbage. Its time was not measured apart |
| No checkpoint starts during the first half minute or so, unless the log is as large as the last | Not measured |

[restart.py](parallel-restart/restart.py) kills three stores of six quiet cores each under `moves --scale 10`. **The first commit came after 6.1; 5.7; 6.0 s before, and 5.9; 5.8; 5.6 s after,** without the second change, and with the [longer log](packed-history.md#checkpoints).
The logs had 160 to 608 MB, by chance. On four busy cores there was no gain in the whole. So **the goal is not reached by this:** the real machines take about twice as long.

What is left is 2.9 s until the store listens, 0.6 for the checkpoint, and 2 for the replay, with all six cores busy. Less compiling would shorten all three.

## What was not built

- **Loading the checkpoint while the log is read** would gain the 0.3 s that the reading takes. The replica that owns the load exists only after that, and may not be started at all for want of room.
- **Letting the replica with the shortest log stand first** would make the wait the least of three. It can win only if its log is also the newest.

## The objects' thread

It takes 2.6 µs for a commit of `moves` on one machine, of which 37% is prefetching and 20% recording the history. At full `peak` on slow real machines it was 41% busy, where the goal is 35. **It has not been made quicker.**
There, 40% is waiting for memory in prefetches, and about 30% is owed to remembered deletes: 15% to forget them, and most of the 17% that prefetches trees. Its garbage is 1.1 KB a commit: the history's blocks, and pages that are copied after a checkpoint's freeze, which is now rarer.

The profile gave 9% to the search for old deletes, which fetches every child of a node to learn its oldest time. [Keeping those times in the parent](parallel-restart/oldest-in-parents.patch) gained nothing in [Forget.java](parallel-restart/Forget.java): 4.0; 4.2; 4.7 ms a tick for 4.5; 4.5; 4.3.
The misses seem to be in the leaves, whose three arrays are copied for each removal. Deletes in a hash table with a queue by time would avoid them, but ranges and copies need them in order.

## Clients' handshakes wait for the election

On 46 machines the stores had loaded their checkpoints 6 to 7.7 s after their start, and had a leader after 9.5. No timeout or back-off was hit. The hot writers dialled their shortcuts all the time, and each store spent about 4.4 core-seconds on their handshakes, 2 in its lane, and more in compiling both. Every one of those sessions was then refused.
The servers' own handshakes were in the same queue. A gateway reached the stores that had no shortcuts about when they listened, and the other three 2.5 to 3.8 s later. After a restart of all stores an election needs every voter, so the slowest store decides. Putting begun handshakes first could not help, since the clients' had begun too.

Until a server first serves, and for at most 15 s, it now begins only five clients' handshakes a second (`EarlyClients`). Servers name themselves in their first message, and do not wait.
[restart-tls.py](parallel-restart/restart-tls.py) restarts three empty stores on five cores of a very busy machine, while 400 callers dial each. These runs were in turn.

| | From listening to a leader, s | The TLS threads' core-seconds |
|---|---|---|
| No callers | 2.1; 3.1 | 0.7; 1.2 |
| Before | 5.3; 8.3; 2.5, and 5.4; 6.7; 12.6 | 4.0; 4.1; 3.3, and 3.7; 4.2; 5.0 |
| Twenty a second | 8.7; 3.3; 9.0 | 6.0; 2.6; 6.1 |
| **Five a second** | 2.7; 3.8; 5.2 | 1.8; 3.2; 2.2 |

Twenty were too many, as cold code takes some 30 ms for one. The handshakes now come after the first commits, and are cold then, so the hot classes may gain less than the ordinary ones.

**Not built.** Clients could stop dialling while their group has no leader, but that takes two clients and does nothing for old ones. The replay could begin before the election, as far as the log is known to be committed. That gains only on the stores that were ready early, and a forced recovery would have to undo it.
The rest is 1.5 s for touching the heap, 2 s until the store listens, 2.5 for the checkpoint and 2 for the replay. That leaves about 9 s at best, and **not the 6 of the goal.**

In one run on 500 machines, after a loss of power, a gateway reached the three stores 0.6 to 1.5 s after they listened, and there was a leader 3.2 s after the last had, for 4.9 before. But that store listened only after 5.6 s, and the replay took about 3, so **the first commit still came after 12 s.** That run kept no threads' times.
