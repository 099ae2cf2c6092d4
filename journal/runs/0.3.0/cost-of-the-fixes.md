# What the fixes cost

Each [bug's page](../../bugs/README.md) says what its fix costs in availability, formats and round trips. This page has the speed of all of them together, at several commits. [The last section](#at-the-release) is of the release.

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
So the host may explain those tails, but one quiet run of the new code does not show it.

## With time rounds

The same four commands were run again for 022522e1 and 8bac6774, in turn, three times each. That commit has the [time rounds](../../bugs/views-against-real-time.md), and a [digest](../../bugs/a-forged-attempt-under-an-honest-id.md) of each attempt. We did not measure which fix costs what.

| | 022522e1 | 8bac6774 |
|---|---|---|
| A lone commit, median ms until confirmed | 2.22; 1.50; 1.60 | 2.13; 2.37; 2.62 |
| `moves`, commits a second | 50,702; 77,214; 84,147 | 72,034; 57,508; 60,334 |
| `storm`, commits a second | 608; 687; 692 | 638; 532; 664 |
| `peak`, median ms until a local move is confirmed | no result; 3.7; 7.5 | 11.3; 8.4; 7.3 |
| `peak`, p99 of a local move in ms, until it is visible | no result; 30; 40 | 72; 74; 40 |
| `peak`, p99 of the hot header in ms | no result; 48; 134 | 733; 395; 171 |
| Seconds for which the cores waited for their host | 210; 8; 52 | 70; 57; 23 |

By the medians, a lone commit takes 0.8 ms longer, `moves` makes a fifth fewer commits, and `storm` 7% fewer. **The hot header's tail was worse in every run of the new code than in either of the old.**
The host was noisy again, so the sizes are rough, and the first run of the old code was again cut off while it audited. `peak` carried its full rate in every run that ended, and none had a violation or an unfinished call.

## After the testers' finds

The first three commands were run for 43447601 and 4920f4f9, in turn, three times each. Between them lie resumed downloads, fingerprints in `Resolve`, doubts for watchers, and receipts between servers. The figures are commits a second in each run's last five seconds, as only those lines were kept.

| | 43447601 | 4920f4f9 |
|---|---|---|
| One writer | 388; 431; 301 | 367; 353; 323 |
| `moves` | 64,592; 67,059; 58,719 | 73,290; 67,258; 53,661 |
| `storm` | 654; 678; 641 | 661; 680; 610 |

Each new median lies within the old range, or just above it. That of the lone writer is 9% lower. `peak` was not run.

## Recovery after all stores restart

This was run for 022522e1 and 6cd798f6, in turn, three times each. No run had a violation.

    ./hawser bench peak --scale 0.25 --warmup 20s --duration 50s --fault restart-all

| | 022522e1 | 6cd798f6 |
|---|---|---|
| Seconds from the kill until all groups have leaders | 7.4; 7.4; 7.7 | 8.0; 8.2; 8.6 |
| Seconds from then until service is normal | 5.6; 5.6; 5.3 | 7.0; 7.8; 8.4 |
| The same for the hot header | 5.6; 5.6; 9.3 | 10.0; 10.8; 10.4 |
| Calls that did not commit, in thousands | 130; 131; 133 | 147; 153; 166 |
| Seconds for which the cores waited for their host | 12; 18; 15 | 8; 21; 33 |

Every run of the new code was slower than every run of the old.

## At the release

The first four commands were run for 022522e1 and d9f15e20, in turn, three times each. One fix of the gateway's memory came later. This machine was about half as fast as the earlier ones, so compare only within the table.

| | 022522e1 | d9f15e20 |
|---|---|---|
| A lone commit, median ms until durable | 3.41; 3.39; 2.74 | 4.83; 4.80; 4.32 |
| The same until confirmed | 5.12; 5.09; 3.94 | 5.98; 5.89; 5.15 |
| `moves`, commits a second | 28,800; 42,507; 52,548 | 42,496; 38,932; 37,917 |
| `storm`, commits a second | 183; 349; 349 | 310; 321; 329 |
| `peak`, median ms until a local move is confirmed | 96; 37; 46 | 137; 27; 39 |
| `peak`, p99 of a local move in ms, until it is visible | 293; 110; 161 | 819; 147; 181 |
| `peak`, commits a second of the hot header, of 100 offered | 16; 87; 63 | 11; 50; 38 |
| `peak`, calls that did not commit | 6,016; 19; 18 | 10,000; 217; 337 |
| Seconds for which the cores waited for their host | 699; 60; 21 | 183; 22; 39 |

By the medians, a lone commit takes 0.8 ms longer, and `moves` and `storm` each make 8% fewer commits. **Under `peak` the hot header takes two fifths fewer commits,** and neither build kept up with it on this machine. The host was busy in the first pair. No run had a violation.
