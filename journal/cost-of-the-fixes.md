# What the fixes cost

Each [bug's page](bugs/README.md) says what its fix costs in availability, formats and round trips. This page has the speed of all of them together, as far as commit 7918b420. The fixes that later reviews added are not in it.

We ran 022522e1 and 7918b420 in turn, three times each, on one machine with 32 cores. Nothing was tuned. The runs were short:

    ./hawser bench moves --writers 1 --warmup 8s --duration 7s
    ./hawser bench moves --warmup 10s --duration 10s
    ./hawser bench storm --warmup 10s --duration 10s
    ./hawser bench peak --scale 0.25 --warmup 20s --duration 15s

| | 022522e1 | 7918b420 |
|---|---|---|
| A lone commit, median ms until confirmed | 1.99; 2.21; 1.78 | 2.04; 2.21; 1.82 |
| `moves`, commits a second | 69,432; 74,605; 67,940 | 69,040; 73,769; 66,065 |
| `storm`, commits a second | 583; 690; 659 | 544; 687; 666 |
| `peak`, p99 of the hot header in ms | no result; 50; 46 | 856; 569; 39 |

In the first three rows the new median lies within the old range, although `moves` was 1 to 3% lower in each pair. No run that ended had a violation or an unfinished call.

**`peak` is not settled.** The first run of the old code was still auditing when our limit of 100 s ended it. In that run, and in the two slow ones of the new code, the machine's cores waited 79 to 98 s in all for their host, against 14 to 20 s in the other three.
So the host may explain those tails, but one quiet run of the new code does not show it. The time to recover from `restart-all` has not been measured.
