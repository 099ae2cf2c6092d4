# The sweep before 0.4.0

The release asks for 100,000 new seeds and 60,000 storms after the last change of protocol, which is c48594fc. These are the counts when this page was written, and the sweep went on.

| Commit | First seed | Plain seeds | Harsh seeds | Storms |
|---|---|---|---|---|
| c48594fc | 50000000 | 11,412 | 7,607 | 11,409 |
| e5824b91 | 51000000 | 9,060 | 6,039 | 9,057 |
| dde32a30 | 52000000 | 18,459 | 12,303 | 18,471 |

Harsh seeds start 1,000,000,000 higher. A storm is one run, whose kind is its seed modulo seven. [The sweep before](../0.3.0/last-seeds.md) ran all seven kinds for each of 60,000 seeds. No storm failed.

| Seed | What was wrong | |
|---|---|---|
| 50002784 | The product: [a stale gateway called a feed's position lost](../../bugs/a-stale-gateway-calls-a-position-lost.md) | A wrong answer |
| 51005863 | The product: a new consumer started too late, on the word of a store that was cut off. It is a sibling of [an earlier bug](../../bugs/a-new-consumer-trusts-a-store-that-has-just-started.md) | A wrong answer |
| 1051002349 | The product: [abandoned copies fill a leader's table](../../bugs/abandoned-copies-fill-a-leaders-table.md) | A stall, open |
| 51004812 | The product: [a sole server stays unready](../../bugs/a-sole-server-stays-unready.md) | Open |
| 1051002475 | The checker. A refusal named a duplicate that had committed. A commit in another group began later and got a lower time, so the audit left the true state out. It now bounds a refusal by the commits in the index's own shares | Mended |
| 1052008036 | An old server joined a recovered cluster | Not yet traced |

## What a sweep costs

A warm JVM takes 0.6 to 0.8 s of processor time for a seed, and 0.02 to 0.03 s for a storm, on a busy machine. Its first 400 seeds take 1.6 s each, over a third of it in the compiler.
So [Runner.java](sweep-0.4.0/Runner.java) runs all three kinds in one JVM, and gets most of its threads only once that is warm. It ran on Java 25 with the parallel collector, huge pages and compact headers. We did not time those flags apart.

We had expected hot spots in the checkers, and found none. The queue of events takes 7%, and no other method over 1.5%, so the simulator is unchanged.
