# What a store waits for

**Status: current.** It builds on [slack-for-the-leader](slack-for-the-leader.md) and [quiet-background](quiet-background.md), and changes no stored byte and no message.

## The problem

At full `peak` the leader's thread took 0.38 to 0.76 cores, where the goal is 0.35, and each store wrote 60 MB/s, where the goal is 40. **Both goals are still missed.** The thread has lost its periodic long tasks and its waits for the objects' thread. A commit is only a little cheaper for it.

These are cores, from single profiles on 43 machines. The hosts differed, the first run was a storm, and the second has other changes too. So only the rows that fell to nothing prove much.

| | f3721ba84 | With changes 1 to 5 |
|---|---|---|
| The leader's thread | 0.76 | 0.52 |
| Of that: deciding bundles, without their look at turns | 0.18 | 0.13 |
| Applying | 0.07 | 0.03 |
| Adding up the shares, ms for each tick | 0.3 to 0.7 | under 0.1 |
| Catching up for the shares' sizes, ms every 2 s | 1.2 to 2.8 | 0 to 0.4 |
| The objects' thread, on each store | 0.36; 0.49; 0.34 | 0.26; 0.29; 0.45 |
| The history's | 0.20; 0.25; 0.24 | 0.17; 0.17; 0.27 |

The other 0.36 of the leader's thread are turns, lone attempts, replication and sockets.

## How we measured

[PortStore](what-a-store-waits-for/PortStore.java) is a leader without sockets, with the port's data and ordinary calls. It times deciding, applying, the objects and the history's packing, and sweeps the caches before each. [InTurn](what-a-store-waits-for/InTurn.java) lets several builds take turns in one JVM.
The machine was very busy, so figures compare only within a line, and even there two equal builds differed by up to 4%. The real machines take about twice these times. [Runs](what-a-store-waits-for/Runs.java) finds long tasks in a profile with timestamps.

## What changed

1. **The objects' thread adds up the shares,** whose numbers are in its cache, and cuts a large share's chunks even if nothing lags. The shares' sizes are read without catching up. The ledger's sweep, which runs every 5 s from the 65th minute on, no longer makes lists for each origin, or empties its cache. That last gain was not timed.
2. **The objects may lag by up to 4 MB more,** if they had kept up. The limit of 512 KB was 35 ms of the port, and hosts withhold a core for longer. The grace shrinks as it is used, so a thread that is simply too slow is held to the old limit. It is less for little data, and for large objects, whose changes take long. Whoever must catch up in such a stall waits for up to nine times as much work.
3. **The leader sees whether a key is present without a lock.** A counter tells whether any key has moved meanwhile, and the lock decides if one has.
4. **The objects' thread keeps the places that it has found** (`Places`). It went down the tree three times for a new key, and searched twice for any other.
5. **Small things.** Varints are written and skipped in one word, trees compare short keys without a call, the ledger is prefetched a pointer at a time, and a busy Java process sends its acknowledgement with one call in eight.
6. **A step is sorted out for a hub** without a hard branch, and into a writer that is used again.
7. **A key that has just been patched is deleted without catching up.** The leader had worked out the object only to see that it was there.

| ns for a commit, in three rounds | Deciding | Applying | Objects | Packing |
|---|---|---|---|---|
| f3721ba84 | 1,502; 1,741; 1,494 | 467; 531; 448 | 2,904; 3,297; 2,928 | 1,010; 1,133; 997 |
| With 3, 4, the writing of varints and the trees | 1,456; 1,683; 1,389 | 477; 530; 407 | 2,547; 2,883; 2,538 | 909; 1,024; 894 |
| The rest of 5, without acknowledgements | −5 to −7% | −5 to −6% | 0 | 0 |
| Acknowledgements | 0 | −4 to −11% | 0 | 0 |
| Seven loads for a record's prefetch, and not five | | | −2 to −3% | |
| **All, with that day's other changes,** in six rounds and both orders | **+2 to −8%** | **−3 to −10%** | **−11 to −18%** | 0 to −18% |

Change 6 takes an entry for ten hubs [from 277 ns to between 125 and 164](what-a-store-waits-for/FeedCost.java). That work was 13% of the thread of a follower that fed the gateways.

For changes 2 and 3, a real-time loop took the core of the leader's objects for 300 ms of each second, at 18,000 commits a second. In 25 s, **17,743 calls took over 100 ms before, and none after.** That is one run each. At 40,000 a second our four cores were too few, and both builds were slow without a stall. That run's profile also showed the need for change 7.

## What did not help

| | Result |
|---|---|
| **Pausing checkpoints,** on 43 machines ([the switches](what-a-store-waits-for/disk-switches.patch)) | The handoff +1 ± 4%, and the leader's fsync −8 ± 11% |
| A history that is not packed | The handoff +3 ± 4% |
| Syncing history and checkpoints in steps of 128 and 512 KB | The handoff +1 ± 4%, and the leader's fsync **+27 ± 12%** |
| The JVM's default inlining, each of its limits alone, or forcing that of varints | Nothing, in three turns on five cores. A first single run had shown 10% |
| [A table of 192 attempts](what-a-store-waits-for/larger-table.patch), and not 64 | Nothing |
| [An eighth of the table of recent writes](what-a-store-waits-for/fewer-recent-writes.patch) | 0 to 5% of deciding, with fresh snapshots. Old ones would pay |
| One lock for all of an entry's changes | 1% of the objects' thread, which is within the noise |

**So the bytes to disk do not hold up the log.** On the same hosts the prototype writes 10 MB/s, and its fsync took 1.43 ms where ours took 1.47. We had meant to let a leader's log grow twice as long between checkpoints, for 8 MB/s and 0.03 cores. That would lengthen its restart, and a new replica's catching up, for no gain in time. So it was not built.

## What stands in the way

- **Deciding has no large piece left.** No method has over 7% of it. [With no look into the shares at all](what-a-store-waits-for/no-look-ups.patch), which is not safe, it is 10 to 15% cheaper, or 0.02 cores. A table of all keys for the leader could gain no more than that.
- **The collector's barriers cost about a fifth.** With the parallel collector, deciding took 1,100 ns for 1,450, and the objects 2,450 for 3,040, in one run. Its pauses rule it out.
- **The start of a checkpoint takes the group's thread 2 to 8 ms,** about once a minute, mostly to freeze the ledger. It was not sliced. The only other tasks of over 1 ms that we found decide or apply a large batch, or belong to turns.
- A store makes 3 KB of garbage for a commit here, and about 7 with the real machines' packets and feeds. Its collector takes 0.03 cores, so we left that.

## The fifth that `moves` had lost

On a quiet machine, cc1c97aa4 made 100,685, 115,493 and 106,382 commits a second, and f3721ba84 116,771, 85,297 and 73,369. **The stores were not the cause.** The client's loop was saturated, at 0.89 to 0.93 cores for 0.82. [The order of writes](../client/order-of-writes.md) had grown from 10% of that loop to 25%, and with its marks in arrays it takes 18%.

**About half of the loss is left.** In four more turns, cc1c97aa4 made 101,056, 122,549, 129,622 and 120,620, and 3a320e062 108,285, 121,792, 112,049 and 105,938. That is 9% less by the medians, and within the old build's range. The loop took 0.86 to 0.90 cores for 0.82. What the order still costs are waits for memory at five places, of 1 to 3% of the loop each.

## How it is checked

`LaggingSharesTest` counts the bytes before the group's thread helps, and who adds up the shares. `ShareObjectsTest` compares the places with plain maps, looks a key up while the lock is held, and does so while another thread moves the neighbours. That last test still passes without the look at the counter, as the race that it guards against is very short. So that rests on its argument.
