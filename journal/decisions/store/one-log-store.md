# A cheaper store

**Status: partly replaced.** The pages remain, and are [larger in stores](quiet-background.md). The hints and the tables of unapplied writes gave way to [one-log-deciding](one-log-deciding.md).

Objects now lie in pages and are overwritten in place, the leader's tables are dropped whole, and most attempts are never decoded.
**A commit costs the leader and each follower 40 to 60% of what it did. On real servers the goals are missed:** under `moves --clients 4` the leader's thread takes 12 µs where 3 to 5 were wanted, and a follower's 3.3 for 2.
Checkpoints take 0.7, and the collector 0.3. No cluster has been shown to carry 250,000 moves a second.

[A later change](one-log-deciding.md) replaced the hints and the tables of unapplied writes, and moved the objects to another thread. Trap 167 went with those tables.

## The problem

In [the harness](one-log/StoreCost.java) a move took the leader 8 to 11 µs, and a follower 4. Almost none of that was computing. On this machine a load that misses the second-level cache (1 MB) takes
150 to 290 ns if the next one depends on it, and 15 to 19 ns if it does not. Allocating 64 bytes takes 4 ns. So 2 µs buy about a dozen dependent misses, or a hundred independent ones.
A move needs about 25 lines for its three keys, so **the roofline for applying it is about 0.4 µs of waiting,** plus the copying. Garbage matters mostly because it pushes everything else out of that cache.

## The design

**Pages** (`Page`, `ObjectEditor`). Up to 2.5 KB of neighbouring objects share one array, with their keys and times. A tree has the pages' numbers by their bounds. An overwrite changes the record where it lies,
unless a frozen copy may hold the page, which is then copied first. Objects over 2 KB are kept apart, or 250,000 guards on one of a megabyte would copy it each time. Remembered deletes stay in their tree. Stored bytes did not change.

**Hints** (`PageHints`) lead from a key's hash to its page. A hint is right if the key is there, so none is ever removed, moved or rehashed, and keys that hash alike only fall back on the tree.
The tree's times, which validate ranges, catch up when a range needs them.

**Changes are applied from their bytes** (`ChangeQueue`), 128 at a time, after `SharePrefetcher` has loaded what they need. Hubs fold their tails with the same code.

**Unapplied writes** have one hash table for each batch, which is dropped whole. `RecentWrites` now also tells whether a key or an id can be in any of those tables.
**The ledger** keeps an origin's verdicts as numbers in a sorted queue, and its highest ranges in an array. Trees take what would make those slow.

**Plain attempts** (`PlainParts`, `Validator.isClear`) have up to 32 reads of keys, puts, patches, replaces and deletes. The leader validates one by its hashes, and copies its writes into the entries.
This is only a sufficient condition for passing. Any doubt goes through the full rules, so no vote has changed, and old logs need no copy of them.

## What each step gains

The harness with `-Dmoves=true -DperMilli=250 -Dshares=400 -Dslots=750 -Dhubs=0`, under Shenandoah. Three alternated runs on a busy machine, each the mean of 1.2 million commits with one freeze.

| | Leader, µs | Follower, µs | Garbage of each, KB | Encoding a checkpoint of 69 MB, ms |
|---|---|---|---|---|
| Trees | 8.1; 11.4; 8.9 | 3.9; 4.3; 4.3 | 6.0, 2.5 | 180; 206; 216 |
| Pages | 6.4; 7.4; 6.7 | 2.6; 2.3; 2.3 | 4.7, 1.1 | 78; 81; 66 |
| And the tables and the ledger | 4.7; 5.1; 5.2 | 1.8; 1.8; 1.9 | 4.4, 0.9 | 69; 69; 63 |
| And plain attempts | **5.4**; 3.7; 3.7 | 2.1; 1.9; 1.9 | 3.0, 0.9 | 78; 60; 72 |

The third row also stopped counting an attempt's memory a second time, which was about 7% of the leader.

On two million containers (`-Dshares=360`), with everything, and in the same way:

| | Leader, µs | Follower, µs | Encoding a checkpoint, s | Restoring it, s | Live heap, MB |
|---|---|---|---|---|---|
| Moves, trees | 12.7; 11.7; 11.7 | 5.3; 4.9; 5.3 | 1.9; 1.6; 1.5 | 1.9; 1.9; 1.6 | 691 |
| Moves, now | 7.0; 5.1; 3.7 | 3.4; 2.3; 2.0 | 0.9; 0.6; 0.6 | 2.2; 1.4; 1.7 | 746 |
| `peak`'s mix, trees | 13.1; 11.2; 10.7 | 6.6; 4.5; 5.2 | 1.7; 1.3; 1.5 | 1.6; 1.5; 1.5 | 864 |
| `peak`'s mix, now | 7.0; 8.5; 6.5 | 3.3; 4.0; 2.9 | 1.0; 0.9; 1.0 | **2.0; 2.3; 2.4** | 1,004 |

In the last row a container that changes its share is written blindly, as the real workload does. The row before has the cheaper put. A real restart of that size was not timed.

## Real servers

[`store-profile.py`](one-log/store-profile.py) with `moves --groups 1 --clients 4`, on 32 cores that ran nothing else, without history. Three alternated runs, with no violation. The host withheld time from the first pair.
The right side also has that hour's changes to lanes, replication and the spacing of checkpoints. Times are µs for a commit, of whole threads, with their sockets and Raft.

| | Before | After |
|---|---|---|
| Commits a second | 30,333; 33,178; 44,319 | 50,112; 73,143; 70,741 |
| Leader | 30.2; 27.0; 19.9 | 18.6; 11.9; 12.3 |
| The busier follower | 9.4; 8.5; 6.5 | 5.1; 3.3; 3.4 |
| The busiest hub | 5.1; 4.0; 3.3 | 3.3; 2.2; 2.2 |
| Checkpoints, on the leader's server | 4.6; 4.2; 3.3 | 1.5; 0.7; 0.7 |
| Collector, on the server where it took most | 1.9; 3.0; 2.2 | 0.9; 0.3; 0.3 |
| Longest stall, ms | 216; 99; 68 | 69; 53; 45 |

The leader's thread is still what limits that workload. Four clients collide, so a commit takes 1.7 runs, and **losers and turns take the old, dear way,** which the harness never does.
Applying was about a quarter of the thread. Two causes that this profile showed were mended afterwards, and not measured again: one turn in a share had all its attempts decoded, and a commit after a logged denial moved the ledger's queue twice.

**Full `peak` on 46 machines still collapsed,** at 37,000 commits a second, with 26 µs of the leader's thread for each. Applying was 23% of that, deciding 19%, and the rest was spread thinly. Two changes followed.

- Hints are noted when pages are loaded and split, blind writes count as plain, and attempts that have waited are prefetched themselves. The harness has no backlog, and shows no gain: 6.5 µs for 6.6, in one run each.
- A sole group spreads its queue over batches of 128 to 255 commands, with up to 16 in flight. A trial with a fixed cap of 96 took `moves` from 64,000 to 81,000 commits a second up to 89,000 to 95,000.
  A fixed cap would limit the rate over slow links, so a batch takes a sixteenth of a longer queue. That form has not been measured.

## Wrong guesses

- **The first pages were no faster than the trees on two million containers** (6 to 9 µs for a follower). The tree held the pages themselves, so each copy after a freeze went down a cold tree. New keys did too, and
  the prefetching loop was too long for its loads to overlap. Numbers in the tree, and one short loop for each kind of load, gave 4.3 to 7.8.
- **Records in the checkpoint's own bytes** would have made a checkpoint a plain copy. We gave that up, unmeasured, for fixed places and for keeping large objects apart.
- **A gap of an eighth in each page** was never used beside objects of a kilobyte. And a filter that grew with the size of a batch took 4 MB of a heap of 8. `BoundedMemoryTest` failed until the second was mended.
- `-XX:AllocatePrefetchInstr=3`, in case new objects were leaving the cache early: 5.5 to 6.4 µs against 4.8 to 8.1, so nothing.
- We took the harness for a model of `--clients 4`. It has no conflicts, and so misses most of that leader's work.

## Options that were not built

| Option | Why not |
|---|---|
| The prototype's exact hash index over a slab | Copies and ranges need order, and checkpoints need versions. So it would need a second index, a copy of the first at each freeze, compaction, rehashing without a stall, and a defence against chosen keys |
| Deletes as records in the pages | A list's places would have to pass over a minute of them |
| Applying on another thread | It would take a quarter off the real leader, and add two wake-ups to a lone commit and to each handoff |
| Sharing a page's records between its versions | With small gaps, every second write would copy the page anyway |

## What it costs

- Filling a share by transactions takes two to three times as long, as pages are built again while they grow: 430 to 540 ms for 265 to 290, for 540,000 objects, and 5.5 to 6.6 s for 2.2 to 2.8 for 4.5 million.
- The live heap is larger, since keys no longer share prefixes: 101 MB for 93 with `moves`. The 80 bytes that an object counts for still cover it.
- While a checkpoint is written, a write pins its page and not just its object. At full load that is soon all of the shares that have not yet been written out.
- A share of over 100,000 objects loses its hints whenever it doubles, and the first look at each page then goes through the tree.
- The servers and the core are about 1,900 lines longer.

## How it is checked

`ShareObjectsTest`, `BirthRangesTest` and `VerdictsByBirthTest` compare the new structures with plain ones. `DecidingAheadTest` compares the short way with the full rules, vote for vote and byte for byte.
Ten [traps](../../traps) were planted, and seven older ones rewritten. All are caught.

| Trap | Caught by |
|---|---|
| 160, 169: a frozen page is overwritten, or a frozen table sees later pages | seed 5; `ShareObjectsTest` |
| 161: a range trusts the lagging times | `ShareObjectsTest` |
| 162: an effect overtakes the queued changes | `DecidingAheadTest`, only at its seed 493 |
| 163, 166: a plain attempt passes marks, or grows a full cluster | seed 3; `FullClusterTest` |
| 164, 165, 168: it ignores forgotten deletes, logs a delete of nothing, or is not noted under its id | `DecidingAheadTest` |
| 167: a prepared attempt's early write counts as applied | `DecidingAheadTest` |

## Next

1. Put conflicts and turns into the harness. Then deny a stale plain attempt without decoding it, and validate it once and not three times.
2. Look an id up once. `AttemptScheduler.admit` still asks the ledger before the decider does, and without prefetching: 0.3 µs.
3. `Trace` takes 0.25 µs in answering alone, and could sample less under load.
4. A share is five small objects, and reaching its hints through them is about a third of the prefetching.
