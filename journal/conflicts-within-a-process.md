# When a process is its own rival

## The problem

One process may have thousands of transactions in flight. In `moves` with 4,096, about 450 of them want the hottest share, which
has 500 containers. Every conflict there is between transactions of one process, which can see it coming without a server.

## What we tried

Both versions keep a *line* for each key that an attempt in flight writes. A run that read such a key is not sent, but waits there.

1. **Wait for all keys at once; take a turn after four waits, or as soon as the view shows the run to be doomed.** Joining all lines at
   one moment orders the calls, so none can deadlock or starve. It looked right, and passed its tests.
2. **Wait only for the key that is in the way; rerun at once when doomed; keep turns as the last resort** (`Patience`). A call waits
   for all its keys only once it has shown that it needs the same ones each time.

`./hawser bench moves --writers 4096`, three servers on one machine that was very busy (load 40 to 60 on 32 cores), one run each:

| | Commits a second | Runs per commit | Unfinished | Longest stall |
|---|---|---|---|---|
| 1 | 3,177 and falling | 2.09 | 7,374 | 2,249 ms |
| 2 | 17,392 | 2.68 | 0 | 130 ms |

Changes to the servers may also lie between the two runs, and the two differences were not measured apart, so what follows is
our reading of it. A turn holds off younger attempts, the process's own too. Those are denied and ask for turns of their own, so a few
turns become thousands. And when 450 waiting calls each hold three keys, the share has hardly a free key left.

## The choice

The second. Turns remain for what lines cannot cure: losses to other processes, slow bodies, and keys that a call only reads. A
process with one call in progress never reruns on a guess, so the 400 writers of `storm` go straight to the leader's queue.

It costs wasted runs of the body, which stay in the process. Its p99 was 2.9 s in that run, as calls pile up on the hottest share.

## Two things that others' tests found

- The simulation: while a doubt held the published view back, the gateway granted turns at once, since it had sent the frames. The loser
  reran on the same snapshot every round trip. A rerun now waits until those frames are published.
- The benchmark: under overload, gateways report shares as unavailable now and then, and every process moved to another gateway after a
  second, which added to the load. A move now waits 2 to 4 s, and three times as long each time, up to 30 to 60 s (`Hops`).
