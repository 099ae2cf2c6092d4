# Trying to break the last changes of 0.6.0

A reader who wrote none of it read the changes of product code from a3e8d30a7 to c301c3564, but for a renaming. The machine had a load of 80 to 130 on 32 cores. One [hang](../../bugs/many-hubs-never-end-their-copies.md) was found and mended. No loss or wrong answer was found.

| Change | What was tried | Result |
|---|---|---|
| Twelve keepers | Reading only: the bound on old disks, the choice of whole groups, and older folders | No fault. A cluster that a3e8d30a7 founded goes on asking for five keepers. That is safe, but it can stop after a restart beside a lost group, until `hawser keepers 12` |
| Clients' handshakes wait | Reading only | The wait ends after 15 s even without a leader. Peers never wait, and the chart's probes use the monitor's port. A command can wait for those 15 s behind a crowd |
| Copies by a window | What is now `ManyCopiesTest` | See below |
| Dropping objects, and going back to a gateway | 184 seeds from 770000, in a build that drops objects at the first sweep and takes every process to be dear to move | None failed, with 145 drops and 17 returns. TypeScript's return was only read |
| Room beside a hot share | `peak --scale 0.02 --fault overload --duration 60s` | See below |
| A quick call is raced twice | Its new tests, without the change | They fail in Java and TypeScript. The cases that guard the limits pass, as they should: a body of 30 ms, and a longer way. Java's case of the longer way fails if its own rule is taken out |
| Who leads | Reading only | A stalling leader is still replaced. That takes up to a minute if it has kept stalling since two earlier moves, and does not happen while no group logs over 256 bytes between announcements |

## Many copies beside one writer

Each gateway opens 240 shares, of which sixteen are large. These ran in the simulation.

| Gateways, a large share, a store's link | Pulls | Large copies that ended | The longest commit, ms |
|---|---|---|---|
| 12, 1 MB, 12.5 MB/s | Eight | All in 20 s | 117 |
| | Two | All in 20 s | 99 |
| 40, 1 MB, 8 MB/s | Eight | **None** in 15 s | **It ended as unknown** |
| | Two | 396 of 640 in 60 s, and all in 95 | 722 |
| | Earned | 396 of 640 in 60 s, when the run was ended | 722 |
| 40, 4 MB, 125 MB/s | Eight | 362 of 640 in 20 s, with 1,136 begun | 469 |
| | Earned | 560 of 640 in 20 s, with 640 begun | 470 |

The time for one gateway alone was not measured again, as that run lacked heap in both builds.

## Overload

No run had a violation. The machine's load decided the rest, so these do not show whether the change costs anything. The first four ran in turn, and the last two side by side, on a smaller share of the processors.

| | Without | With | Without | With | Without | With |
|---|---|---|---|---|---|---|
| Carried, a second | 15,085 | 5,910 | 14,841 | 10,747 | 5,031 | 5,093 |
| Confirmed under overload | 75% | 94% | 55% | 87% | 36% | 26% |
| Normal after, s | 12.8 | 8.8 | 6.8 | 7.7 | Not by the end | Not by the end |

An earlier run with the change carried 5,192, confirmed 81% of that, and was normal after 6.6 s. In turn the change carried less both times, and side by side as much. That deserves a run on a quiet machine.
