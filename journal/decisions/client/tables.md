# Tables

**The problem.** A React page that sorted a filter's 5,000 rows in a live query took nine tenths of the main thread, and froze for seconds at 500,000 entries. A copy kept by a watcher was quick, but lost pending writes. The goal was under 15% at 500,000 entries and 100 updates a second, with no task over 50 ms.

**The design.** The local index already moved from one version of a share to another by their difference. That part is now `Projection`, which indexes, filters and tables share. A table's rows are in a tree that is balanced by weight, since its sizes give both the balance and the ranks.

**Sums** are exact, as a `BigDecimal` or a scaled `bigint`. A running float drifts, and one huge term that comes and goes wipes out the rest. Sums in the tree's nodes would not drift, but would depend on the tree's shape, and so on which snapshots had been asked about.

**A wrong guess.** I took it that a live query could track a table's maps like any other reads. With 400 shares it then made 400 trackers in each run. A query now depends on the table's result, and computes that again for each snapshot, passing over the shares whose copy is the same.

| Share of the main thread in Chromium, at 1,000 / 500,000 entries | One share | 400 shares |
|---|---|---|
| Tracking the maps, by the wall clock | 25% / 20% | 48% / 66% |
| Depending on the result, by the thread's clock | 21% / 20% | 30% / 22% |
| Of which scripts | 7% / 8% | 11% / 10% |

These are single runs of `npm run bench -- --table N`, with the browser and the writer on two cores of a machine with three times as many busy threads as cores. The two clocks differ, so the first two rows compare only roughly. **The goal of 15% was not shown.** Over half of the time is outside scripts, and the page's totals change in most frames. One of the later four runs had a task of 59 ms. Building 126,000 rows of 500,000 entries took one task of 2 to 4 s.

In Java, on the same machine, a page of 50 took 27 µs among 1,000 rows and 141 µs among 500,000. A commit that reads a sum took 2.0 and 1.7 ms. Building all 500,000 rows took 8 s.
