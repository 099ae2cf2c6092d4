# Slack for the leader's thread

**Status: current.** It builds on [one-log-deciding](one-log-deciding.md) and [a-busy-leaders-loop](a-busy-leaders-loop.md), and [what-a-store-waits-for](what-a-store-waits-for.md) goes on from it.

## The problem

At full `peak` on 46 machines the leader's thread ran for 58 to 67% of the time, and every hiccup became a backlog. The goal was 35%. **It now runs for 39 to 42%, which misses that.**
These are single profiles of three visits, on different hosts. The figures are percent of a core, from each profile's shares and the thread's time. The columns include others' work on copies and turns.

| | 79dd86aae | fba6a9ca8, with changes 1 to 4 | 74532ac59 |
|---|---|---|---|
| Deciding bundles | 18 | 13 | 16 |
| Applying | 4 | 4 | 5 |
| Turns and lone attempts | 27 | 10 | 9 |
| Copies for hubs | 7 | 4 | 0 |
| Replication, sockets, waking and the rest | 11 | 14 | 12 |
| **In all** | **67** | **45** | **42** |
| Awaiting a core | 19 | 16 | 21 |

The host of the last withheld 12% of the leader's machine. The first run had longer queues for turns, which made those dearer.

We had meant to move applying and answering to another thread. The first profile showed that those were small, and that the leader's machine had no core to spare. So we removed work instead.

## What changed

1. **The table of recent writes has hashes** (`RecentWrites`). A slot used to have only a time, so with snapshots of a second ago two reads in five led into a share in vain. A bucket now has three writes and the latest time before them, and under 4% do.
2. **A stale attempt is denied from its bytes,** in its bundle. A backlog makes many of those, and each was decoded and queued.
3. **Nothing else looks into a share** for the usual attempt. Grants take their times from that table, a bound on sizes is kept beside it (`SizeBounds`), and only a snapshot from before a forgetting is compared with a share's horizon.
4. **A ticket finds its keys once** (`TurnClaims`). It used to be in three tables, and every move and comparison looked each claim up again. Keys of a share that hash alike now count as one, which is safe because turns are only advice.
5. **Small things.** The ledger answers for a new id without a search, whole numbers are not searched for lost types, the heap is summed once a tick and not after each step, and bundles are traced an eighth as often.
6. **A quick link is asked for a receipt every 40 ms,** and not for each append (`Receipts`).
7. **The second thread reads in lumps** (`Naps`). After a pass with unhurried messages it wakes the leader once, and leaves its sockets alone for 0.5 ms.
8. **That thread writes for a loop only from 60% busy,** and until that is under 45%. With 50 and 30%, a leader that had warmed up never wrote for itself again. Its thread thus takes about three points more, for a quicker round.

## What each gains

[LeaderCost.java](slack-for-the-leader/LeaderCost.java) is a whole leader without sockets or turns, and with no second thread that takes its memory. Old and new ran side by side on a very busy machine, three times. These are µs for an attempt.

| | 79dd86aae | New | By changes |
|---|---|---|---|
| Plain, in bundles | 1.53; 1.86; 2.11 | 1.67; 1.72; 2.21 | None. The larger table costs what the others save |
| The same with snapshots of a second ago, so that 12% lose | 1.88; 2.33; 2.93 | 1.64; 1.74; 2.19 | 1, 2 |
| Plain, and alone | 3.25; 4.33; 4.94 | 2.61; 3.27; 3.56 | 3, 5 |
| A computed update | 5.53; 6.14; 7.29 | 3.48; 5.38; 5.75 | 5 |

So old snapshots no longer make an attempt dearer here, and 100,000 computed updates a second would take about half of the thread. Change 4 took `Turns.spend` and `grantReady` from 14% of the real leader's profile to under 3%, though the queues were shorter too.

[variants.patch](slack-for-the-leader/variants.patch) turned these on and off every two seconds, in one run on the 46 machines. Each figure is the change in percent, with its standard error.

| | The leader's thread | The followers' | Ordinary p50 | |
|---|---|---|---|---|
| Batches are twice as far apart: 41% fewer | −5 ± 2 | −11 ± 6; −8 ± 4 | **+12 ± 5** | Lost, as latency is what we are short of |
| The leader is woken for bundles after 1.5 ms, not 0.25 | 0 ± 2 | 0 | −4 ± 5 | No gain |
| No receipts for usual appends | 0 ± 3 | −6 ± 6; −5 ± 4 | −9 ± 5 | Kept as change 6, on weak evidence |

A later run did the same with [naps.patch](slack-for-the-leader/naps.patch), on calmer hosts. The leader's thread ran for 39% there, and awaited a core for 8%.

| | The leader's thread: running; awaiting a core | Its `sockets` thread: the same | Ordinary p50 | |
|---|---|---|---|---|
| That thread reads in lumps, 0.5 or 1 ms apart | 0 ± 2; −17 ± 8 | **−33 ± 2; −56 ± 8** | +1 ± 1 | Kept as change 7 |
| They are 1 ms apart. This counts half, as it needs the last | −1 ± 2; −9 ± 7 | −9 ± 2; −20 ± 8 | −1 ± 1 | Not kept, as a closed loop would pay for it, and we measured none |
| It writes for the leader, and for the followers | −8 ± 2; +18 ± 7 | +52 ± 2; +62 ± 8 | **+4 ± 1** | Hence change 8 |
| The objects' thread looks for work every 5 ms, and is not woken | −1 ± 2; 0 ± 7 | | −1 ± 1 | It saves that thread 4%. Not kept, as whoever needs the objects would wait |
| Receipts are put off, as in change 6 | −2 ± 2; −5 ± 7 | | −1 ± 1 | So the first run's gain was mostly chance |

Two recorded runs of about 220,000 commits each, with changes 1 to 7, killed, froze and cut off the leader, handed the lead over, and cut all power. Their checker found no broken promise, once its TypeScript client had been given a shape.

## Wrong guesses

- We took the cost of a batch for the largest. It is on one machine, where batches are small. The real leader cuts 450 a second, and halving the ordinary ones saved a twentieth.
- Profiles without `-XX:+DebugNonSafepoints` blamed `ByteReader.readUnsignedByBytes`, which hardly runs.

## What is left

- **Half of the thread is now plain deciding and applying,** at 3.4 µs a commit, and nearly all of that is waiting for memory. A fifth of it finds out whether the key of a delete or a replace is present. Only a feed in which deletes of absent keys are harmless would spare that.
- **The thread awaits a core for half as long as it runs,** while others are idle. That is most of the 0.4 ms from a lane to the leader. [Priorities](../../runs/0.6.0/real-machines.md#priorities) would give back part of it, but a background thread that starves holds locks that the leader needs.
- **A commit takes 243 bytes in the log.** By their formats, about 40 of those repeat its id and time in each entry, and 30 its owner and author.
- Recovery and old formats are still in `store.safety`, as they change its state directly.
