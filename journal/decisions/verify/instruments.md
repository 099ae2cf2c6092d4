# Timing a handoff, its floor and the stages of a commit

**Status: current.**

## The problem

Version 0.2.0 missed its number across machines, and this journal blamed the network. A bare probe beside the same runs showed that the network allowed far more. Nothing in `bench` could have told us:
it knew the header's rate, but not how long a handoff took, what the machines allowed, or where the time went. The machines' clocks agree only to within tens of milliseconds, and a handoff takes five.

## The handoff

| Placing each commit at | Why not, or why |
|---|---|
| Its commit time | A leader may stamp a contended commit in the past, so the gaps would be the stamps' and not the handoffs'. |
| The moment when its writer heard of it | A verdict can take 20 ms to come back, so somebody would nearly always seem to be waiting. |
| **The moment when its body ran** | Chosen. That body read the commit before it, so the moments are in causal order, and one whole handoff apart. |

A gap counts if somebody was waiting at its start, which does not depend on how long it turns out to be. Each part reads the clock of the floor's responder before and after the run, and converts its moments.
We did not measure the first two options.

## The stages

Sending the servers' times back with each verdict would have given exact traces of single transactions, but it changes the wire format of two clients, on the very path that was being redesigned. So each lane and leader times its own
stages, and `bench` reads them from the metrics. A probe is one line that names the next stage. The price is that servers know a transaction's class only if it took a turn, and that their p99s come from buckets.
We did not measure what the trace costs. Seven transactions in eight pay one multiplication for each probe.

## The first runs

These are of 0.2.0's client and servers with the new `bench`, one short run each. There were three stores, two gateways and five drivers' machines of 6 cores, with TLS but for `storm`. `peak` is at `--scale 0.25`.

| Run | Handoff, ms | Floor, ms (idle) | Result |
|---|---|---|---|
| `storm` | 3.2 | 3.1 (4.7) | Jain's index 0.999 |
| `peak` | 6.2 | 4.4 (4.3) | The header's p99 was 110 ms |
| `slow-server` | 12.7 | 3.8 (4.1) | The header made 52 commits a second while it lasted |
| `restart-all` | 10.3 | 4.7 (4.3) | Normal 26 s after the stores were started |
| `lose-group`, on five stores that were also the gateways | 19.2 | 5.7 (3.9) | In every class, over 1% of the calls on healthy shares failed |

**We expected the idle floor to be the lowest, and in `storm` it was the highest.** Our guess is that idle virtual cores are slow to wake.

## Delays on one machine

The kernels at hand have no netem. `wirefilter` takes one thread for each link, and we did not try it with the 100,000 packets a second of `peak`. Instead, `delay-line.c` holds all of loopback's packets in a tun device with several queues,
so the benchmark needs no change and any release can be run. Under `storm` on a quiet machine, packets left about 50 µs late on average.

Our first version shared its cores with the benchmark. `storm` was fine, but `peak --scale 0.25` collapsed under it in 0.2.0 too, with an ordinary p99 of 0.9 to 1.7 s beside a floor of 5 ms.
In a like run on a busier machine, the servers' threads were runnable but got a fifth of a core each, while a quarter of the machine was idle. We think that the scheduler kept them on the cores of the few threads that woke them.
With a fifth of the cores given to the delay line alone, the same p99 was 73 to 82 ms. Under `peak` its packets then left 65 to 246 µs late on average, and up to 6% of them over 1 ms late, so it is harsher than the delay that it is asked for.
