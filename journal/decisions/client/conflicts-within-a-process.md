# When a process is its own rival

**Status: partly replaced.** The lines remain. The lobbies gave way to [admission](admission.md).

## The problem

One process may have thousands of transactions in flight. In `moves` with 4,096, about 450 of them want the hottest share, which
has 500 containers. Every conflict there is between transactions of one process, which can see it coming without a server.

## What we tried

Both versions keep a *line* for each key that an attempt in flight writes. A run that read such a key is not sent, but waits there.

1. **Wait for all keys at once; take a turn after four waits, or as soon as the view shows the run to be doomed.** Joining all lines at
   one moment orders the calls, so none can deadlock or starve. It looked right, and passed its tests.
2. **Wait only for the key that is in the way; rerun at once when doomed; keep turns as the last resort** (`LocalRetries`). A call waits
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

## Lobbies

Later, `moves` made 88,000 commits a second with 2,048 in flight, and 31,000 with 4,096. The busiest share gets a ninth of the moves, and each holds one of its 250 empty slots for a round trip. So it cannot have
many more than 200 in flight, and in a closed loop all the other calls end up there. Each picks new keys, nearly always meets one that is taken, waits for it, and picks again. Those runs are wasted, and after 64 a call asks
for a turn, which is no use to a body that then picks other keys, and holds off the rest.

Such *seekers* now wait in one queue for the share (`Lobbies`), and only so many are let in that one run in four wins. That rule needs to know neither the share's size nor its free keys. Counting them against the
window instead would have made a crowded share hold up the process's other work, and was not built.

The host withheld about 6 of the 16 cores, so all four were measured within one run, in turn, for 5 s at a time. These are means of the last 3 s of three or four spells each.

| In flight | Commits a second | Reruns a second | Turns a second |
|---|---|---|---|
| 1,024 | 22,408 | 2,349 | 0 |
| 2,048 | 27,968 | 7,685 | 0 |
| 4,096 | 27,240 | 12,767 | 0 |
| 4,096, without lobbies | 20,707, and falling in each spell | 32,806 | 123 |

In a run of 4,096 alone, a commit took 1.5 runs, no turn was asked for, and the p99 was 1.2 s: what cannot be in flight still has to wait. Seekers of *different* processes do not see each other, and take turns as before.

## Two things that others' tests found

- The simulation: while a doubt held the published view back, the gateway granted turns at once, since it had sent the frames. The loser
  reran on the same snapshot every round trip. A rerun now waits until those frames are published.
- The benchmark: under overload, gateways report shares as unavailable now and then, and every process moved to another gateway after a
  second, which added to the load. A move now waits 2 to 4 s, and three times as long each time, up to 30 to 60 s (`Hops`).
