# An hour of `peak`

**Both goals are missed.** Live heaps were to grow by under 5% after the first ten minutes. They grew by 19%, and most of that was one bug, which is now mended. The last ten minutes' p99 was to be no worse than the first's, but the host then withheld so much time that the run was overloaded.
We found no steady leak. There was no violation in 27 million commits, and all 134 unknown outcomes resolved.

## The run

It was of `a3e8d30a7`, and had **ten cores of a busy machine,** so it carried only 8,200 commits a second. In a short trial, 1.6 times that rate collapsed. Three stores and two gateways had heaps of 3 GB.

    ./hawser bench peak --scale 0.1 --rate 1.25 --gateways 2 --jvms 2 --set memory=3g --set history.size=2g \
      --fault pause-consoles --warmup 120s --duration 61m

A twentieth of the consoles stood still from minute 3 to minute 55, and were current 2.2 s after they woke. In minute 24 the leader was frozen for 10 s, and no ordinary call failed. In minute 42 one gateway's port was cut off for 20 s. No call failed, and one second had a p99 of 465 ms.

## The heaps

These are MiB after a full collection. Counting pauses a server, and in minute 20 that cost the leader its lead. [histograms.txt](an-hour/histograms.txt) has the largest classes.

| Minute | 10 | 20 | 35 | 49 | 60 | Growth |
|---|---|---|---|---|---|---|
| Store 1 | 217 | 229 | 344 | 341 | 361 | **66%** |
| Store 2 | 209 | 216 | 227 | 232 | 237 | **13%** |
| Store 3 | 222 | 220 | 208 | 187 | 229 | 3% |
| Gateway 4 | 150 | 162 | 157 | 163 | 157 | 5% |
| Gateway 5 | 162 | 168 | 159 | 164 | 163 | 1% |

Store 1 rose in one step, just after minute 20. Its gateway had copied the shares for a passing session, and [kept them for the shortcuts](../../bugs/a-store-keeps-copies-for-shortcuts.md). That is mended, but no soak has run since.

Store 2 rose at every count. We take that for chance, as a store's heap swings with its log: that one held 6,387 entries at the first count and 13,650 at the last, and store 3 swung by 42 MiB.
What the collector left after its cycles on store 2 had no trend. But five counts cannot rule out a slow leak.

## The latency

| Minutes | 0 to 9 | 10 to 19 | 20 to 29 | 30 to 39 | 40 to 49 | 50 to 59 |
|---|---|---|---|---|---|---|
| Time that the host withheld | 37%† | 30% | 25% | 45% | 13% | 41% |
| Ordinary calls' visible p50, ms | 53 | 33 | 31 | 1,704 | 16 | 639 |
| Their p99 | 295 | 3,310 | 3,539 | never | never | never |
| Unfinished calls of all classes | 1,485 | 4,455 | 4,619 | 1,332,719 | 515,838 | 979,461 |

† Only the last two minutes were sampled. The header failed over 1% of its calls in every column.

**The latency followed the host, and not the run's age.** [minutes.txt](an-hour/minutes.txt) has each minute. In minutes 41 to 44 the host withheld nothing, and every class had a p99 under 30 ms. When it withheld over half, the cluster made 2,000 to 6,900 commits a second and refused the rest.
Each time it recovered by itself, and minute 60 had the run's usual calm p50 of 13 ms. But while a third was still withheld, calls went on failing for five minutes. An hour on a quiet machine is still owed.
