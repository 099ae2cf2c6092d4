# The cost of a commit

**Status: partly replaced.** `Doom` and `LineTable` were deleted ([deleting-in-the-client](../client/deleting-in-the-client.md)), and the store's part gave way to [one-log-store](one-log-store.md).

## The problem

`moves` made 61,000 to 75,000 commits a second, and the target is ten times PostgreSQL: 125,000 to 150,000. No thread was saturated. A wave of commits passes in turn through the client's loop, a lane, a leader,
the hub, the lane and the client's loop again, so what each of them spends on a commit adds to the latency. More in flight does not make up for that: a tenth of all moves need one of the same 250 empty slots. And at about
100 µs of the servers' CPU for a commit ([groups](../cluster/groups.md)), 140,000 a second would take 14 of the 16 cores for them alone.

**Everything here was measured on a very busy machine.** The other 16 cores had a load average of 55 to 125, and the host stole 5 to 26% of ours. The old code made 19,000 to 32,000 commits a second, under half of its usual
rate, and its threads mostly slept or waited to be woken. So only comparisons count, and the best of those ran side by side. Nothing here shows what a quiet machine does.

## Where it went

From profiles of `moves`, before the changes:

| Thread | Its time |
|---|---|
| The client's loop | ending calls 14 to 21%, of which waking threads for reruns 4 to 8%; placing attempts 14 to 15%; folding tails 12 to 18%; verdicts 8%; appending to tails 5% |
| A store's | applying 33%, over half of it in trees and a sixth in marks; writing to sockets 13%; sleeping, waking and timers about 15% |
| The lane | writing to sockets 29%; taking attempts 19%, half of it splitting and encoding them again; votes 12%; frames 10% |

Two things were new to us.

- **The hottest lines do no work.** They are the first load from a call, from an entry of a table, or from a node. Comparing two ids was 3% of the client's loop and of the lane, and later up to 8%. The objects of calls in flight
  lie scattered in the garbage of other threads.
- **The servers allocated 35 to 45 KB for each commit** (the profile was not timed exactly), whose changes are some 300 bytes. Arrays of bytes were 71% of that, many of them writers that doubled their way up from a small start, for each batch, entry and parcel.

## What changed

**In the client**

- **Long tails are folded on the executor** (`EarlyFold`), starting when a quarter or 32 KB is left. The loop copies what came meanwhile into a new tail. It never waits, so a slow or full executor costs only the gain. No
  thread is added, and the simulation supplies the executor. A fold also goes on from the last one that any thread made: after a scan, the loop used to repeat the reader's work.
- **A small object that was read is sent as a put**, if that is at most 32 bytes longer than the patch. Validation guarantees that the patch would have met just that object. Three replicas, the hub and every watcher are spared the merge
  and the look at the old bytes. A container's status in `peak` stays a patch, and so do its slots.
- **Ending a call loads less.** Lines are their own table's entries (`LineTable`), and carry the hash that `Doom` notes. The queue of commits that await the view holds their times. Closed and unavailable shares are looked for
  only if there are any. A busy loop hands reruns to the executor together with the results.

**In the servers**

- An attempt's parts remember their bytes (`DecodedList`), so the leader's encoding is a copy, as is the lane's for one group. `Split` has no maps.
- The applier, the batcher, couriers and the write-ahead log reuse their writers, up to 128 KB each.
- A small filter rules out the new ids of a busy origin (`RecentBirths`). They come out of order, and each used to cost a scan of a block of the ledger or more. Each block [now has its own](../client/steady-overload.md#costs-that-grow-with-the-queue).
- Marks are found by hash until a range is asked about, and a key that is read and written has one mark.
- A node is searched by whole words and without branches. A look-up in a warm tree of 1,200 keys took 189 ns for 261, and of 12,000 keys 388 for 491. On cores shared with builds it showed no gain.
- The prefetch covers decided attempts, and leaves out the bytes that a put replaces.

## Measured

[`Ceiling.java`](../client/client-views/Ceiling.java) is a client against a stand-in gateway, with 2,048 in flight. [`Applying.java`](cost-of-a-commit/Applying.java) decodes and applies batches of 60 moves. These are the last three rounds
of each, with the versions side by side.

| | The client's loop, µs a commit | A replica, µs an attempt | Its garbage, bytes |
|---|---|---|---|
| Before | 7.6 to 8.2 | 6.1 to 6.8 | 3,460 |
| Early folds, puts, writers, the filter, the search | 6.6 to 6.7 | 4.4 to 5.0 | 1,980 |
| And `LineTable`, and the wider prefetch | **5.3 to 5.4** | **4.3 to 4.5** | 2,060 |

In another run, the middle version took 5.0 to 5.5 µs with patches and 4.2 to 5.1 with puts. Against real servers all these costs are two to three times as high, as each batch or frame starts with a cold cache.

End to end, old and new in turn, for 5 to 8 s each. The new code has other changes of the same day too.

| | Old | New |
|---|---|---|
| `moves`, 1,024 in flight, commits/s | 31,665; 31,694 | 34,274; 34,574 |
| The same, the driver's µs a commit | 62; 63 | 53; 52 |
| The same, the servers' µs a commit | 213; 210 | 200; 204 |
| `moves`, 2,048 in flight, commits/s | 34,999; 37,516 | 41,295; 54,444, but in that run the host stole 5%, not 11% |
| `moves`, 3,072 in flight, straight after that one | | 43,026, with 1.83 attempts a commit for 1.32 |
| `moves --writers 1`, p50 to durable (the host stole 17% and 11%) | 6.9 ms | 4.5 ms |
| `storm`, commits/s | 131 | 170 |
| `peak --scale 0.1`, cores of drivers and servers | 3.4 and 6.8 | 3.3 and 6.6 |
| The same, unfinished | 840 | 248 |

**The gain is a tenth or a little more, far from the doubling that the target needs.** The servers' total hardly fell. On this machine much of it is waking threads and writing to sockets for each batch, which these changes
do not touch. The last four rows say only that nothing got clearly worse: both versions were far from their usual figures, and both failed `peak`.

## What lost

- **Prefetching calls** ([the patch](cost-of-a-commit/prefetch-calls.patch)). The loop touches the objects of 16 runs, or of 32 verdicts, before it handles the first. `Ceiling` went from 5.0 to 5.6 µs down to 4.8 to 5.2, and in `moves` the loop had
  7% fewer samples, with no more commits (42,374 a second against 43,860). That did not pay for three methods that return a number without meaning. It is the first thing to try if that loop is ever saturated.
- **Prefetching a tail's index** for each section ([the patch](cost-of-a-commit/prefetch-tails.patch), on top of the last): 4.5 to 5.3 µs, better in one run and worse in the other. Parsing twice costs what the overlap saves.
- **Comparing keys in a loop of our own**, as `Arrays.mismatch` was 7% of a store's threads. `Applying` took 4.3 to 5.6 µs with it, and 4.3 to 5.2 without. Hashing the marks was in the same run, and stayed
  for the real profile, where finding them fell from 2.2% to 1.0%.
- **Blaming the disk.** With the data in memory, one run gave 57,320 just after one of 31,179. Five minutes later the same gave 43,860, next to 39,102 on the disk. Most of the difference was the host.

## What is left

Applying is still the largest cost: 45% of the stores' threads with 2,048 in flight, paid three times over. More than half is in trees, which are descended three times for each key: to prefetch, to validate and to write. We built none of these:

- A small table of recent write times by hash would answer most validations without a descent. We estimate an eighth of applying.
- A hash index with write-back to the tree would spare them all, but a checkpoint would have to wait for the write-back, and ranges need the times in the nodes.
- Followers could log the leader's verdicts and skip validation. The leader would then have to validate against batches that are not yet committed.
