# Waves: where a busy commit's time goes

**Status: replaced.** Waves were deleted: see [deleting-on-the-servers](deleting-on-the-servers.md). The code is in commit `1817023`.

## The problem

`moves` should make ten times PostgreSQL's commits on 16 cores, and made five or six times. [The last attempt](cost-of-a-commit.md) blamed the replicas' trees. This one first accounted for all the cores and all the latency.

**The machine was not quiet.** The other 16 cores had a load average of 20 to 55, and the old code made 68,500 to 71,000 commits a second, where it had made 94,000 to 102,000. A chain of dependent loads took 8 ns each within 512 KB,
**188 ns within 4 MB**, and 375 ns within 1 GB: the shared cache was of no use, and a thread had only its core's own megabyte. Later the host also stole 4 to 5 of our 16 cores, and any version made 20,000 to 25,000. Figures are from the earlier spell unless they say otherwise.

## Where the cores go

The old code, at 70,900 commits a second with 1,024 in flight. It used 12.1 of the 16 cores.

| | Cores | µs a commit | Of which |
|---|---|---|---|
| 18 store threads | 5.2 | 74 | trees 31%, the kernel 22%, marks 6% |
| Bodies and the benchmark's own accounts, on 8 threads | 2.0 | 28 | look-ups 39% |
| Three logs | 1.0 | 14 | `fdatasync` 45% |
| Collectors | 1.0 | 14 | a commit makes 41 KB of garbage, 15 of it in the stores and 12 in its body |
| The client's loop | 0.7 | 9.6 | frames 41%, runs 27%, verdicts 12% |
| Two hubs, one of which served only the loading | 0.7 | 9.3 | folding 37% |
| The lane | 0.6 | 8.6 | attempts 30%, sockets 24%, frames 20%, votes 14% |
| Compilers, checkpoints and the rest | 0.9 | 13 | |

## Where the time goes

We stamped one call in 128 at 14 points, into memory that all processes shared. These are means in ms, of calls that ran once, with the changes below.

| From the last row until | One group | Two groups |
|---|---|---|
| The loop sends it | 0.5 | 0.5 |
| The lane takes it | 1.3 | 1.3 |
| The leader takes it | 1.1 | 1.3 |
| Its batch is proposed | 0.9 | 1.0 |
| The batch is durable | 1.5 | 1.7 |
| It is applied | 0.6 | 0.7 |
| The hub has its entry | 0.4 | 5.3 |
| It is in the process's view | 5.2 | 3.9 |
| Its caller hears | 1.3 | 1.3 |
| **All** | **12.9** | **17.0** |

A body takes 0.02 ms, and replication 1.5. **The rest is waiting behind other commits.** A view moves only when the slowest group has closed a time, so it ends some 350 calls at once, every 5 or 6 ms. That *wave* then goes through the loop, the lane and the
leaders as one lump, makes one group's round long, and so makes the next wave. Each hop takes about a millisecond, although the loop and the lane are busy only 60% of the time. With 2,048 in flight the waves were only larger: 76,000 a second.

So the rate is set by what the loop and the lane spend on a commit, 18 µs together, and hardly by the stores.

## What changed

- **Writes to trees are put off** (`StoredShare`). A change is appended to a short log for its share. A read is checked against that by hash, and needs the tree only if that has changed since the snapshot. At 512 changes the log is *settled*, and
  the descents share their nodes. Whatever needs the tree settles first, so replicas need not agree on when. Trees and these logs are now 17% of the store threads, for 31%. A checkpoint takes the logs as they are, as settling all of a group's
  would have stalled it for some 25 ms, going by a profile.
- **Followers gather** up to 64 KB of batches before they apply them. Each batch used to start with its code and tables cold.

## Measured

**The servers do less, and `moves` is no faster.** In the earlier spell it made 70,900 and 70,200 commits a second before, and 69,100 after, on 8.2 of the servers' cores for 8.7 to 8.9. These pairs ran in turn
while the host stole 4 to 8 cores, so they show little. Stolen time counts as the servers' own.

| | Before | After |
|---|---|---|
| `moves`, commits/s | 23,185; 25,304; 26,364 | 22,076; 23,464; 27,404 |
| Its servers' cores | 4.9; 5.6; 5.5 | 4.4; 5.0; 5.3 |
| `peak --scale 0.1`, servers' cores | 5.5; 5.3 | 4.7; 5.2 |
| Its `status`, confirmed p50 / p99, ms | 78 / 232; 91 / 222 | 51 / 142; 70 / 187 |
| Unfinished | 58; 90 | 1; 51 |
| `storm`, commits/s | 108; 127; 158; 163 | **89; 96; 78; 97** |

**`storm` was slower in all four pairs, and in two more on 6 cores (57 and 50, for 59 and 88). We did not find why, and it needs a quiet host**, where it makes about 1,100. Switching the changes on and off within one run showed nothing
(a median of 87 both ways). In whole runs it made 103 with both changes, 94 without gathering, 112 without putting writes off, and 164 with neither.

**Later runs did not bear that out.** Side by side on a quiet machine, `storm` made 839 and 913 a second with the changes, 963 and 905 with them switched off, and 845 and 885 with the older code. On five starved cores each, it made 56 and 56
with them, and 59 and 55 without. One pair of `moves` on the quiet machine gave 86,490 on 6.7 server cores with them, and 79,167 on 7.6 without. So they stay, on thin evidence either way.

Switched within one run, gathering took the stores from 99 to 92 µs a commit at the same rate. [`Applying.java`](cost-of-a-commit/Applying.java), whose trees stay warm, took 3.3 to 3.7 µs with puts for 3.7 to 3.9, and 4.3 to 4.4 with patches for 4.6 to 4.8.

## What lost

Runs differed by 5%, so each variant was switched on and off several times a second within one run. The standard error was 900 to 3,200 commits a second, and **no variant's rate differed clearly from its run's baseline.**

| Variant | Commits a second, without and with | What it did |
|---|---|---|
| A second batch in flight | 71,300; 71,700 | Took 0.65 ms off the wait for a batch, and the lane's rows rose as much |
| Batches of at least 40 commands, or 1.5 ms | 71,300; 72,400 | 22% fewer batches, and 9.9 cores for 10.5. But it puts a timer on the path of a commit |
| The loop and the lane poll while busy | 71,300; 77,200, and in another run 67,900; 70,900 | Perhaps 5%, for cores that a busy machine lacks |
| The loop sends after every 48 runs | 71,300; 74,600 | Moved the wait from one row to another |
| The lane forwards each packet before it reads the next (4.9 cores stolen) | 24,300; 22,400 | Six more system calls a packet: the lane took 21 µs a commit for 18 |
| Writing to sockets before reading again, however long the turn (4.9 cores stolen) | 24,000; 24,600 | It is in the history, and was in the runs above |
| Handing results to the executor 64 at a time (3.8 cores stolen) | 31,500; 30,200 | The last hop took 1.3 ms for 2.2, and the others rose. Likewise |
| Twice the [headroom](closed-times.md), or half | 71,300; 71,500, and 67,900; 73,000 | |
| Loading calls and tails ahead, 32 at a time ([the patch](waves/lookahead.patch)) | 68,100; 67,900 | The loop took 8.4 µs for 9.0, as [last time](cost-of-a-commit.md#what-lost). Loads side by side still took about 40 ns each. Nothing was gained for tails |
| Giving a batch's commits the oldest times that are free ([the patch](waves/backdating.patch)) | 67,300; 67,900 | Took 1.0 ms off the wait for the view. [Pledges](pledges.md) gain the same round with no new command |

Two more were single runs. With two store threads for each server instead of six, the servers took 6.8 cores for 8.2, at the same rate. That is a setting, `threads.store`, and suits servers that share a machine. And in a loop that only allocates, prefetching further
ahead gained nothing: garbage costs about 0.26 ns a byte, or 11 µs a commit.

**Our wrong guess** was that of the last attempt again: that the largest consumer of cores is the bottleneck. The changes took over half a core off the servers, and the rate did not move.

## What would reach the target

190,000 a second leaves 84 µs of 16 cores for a commit, and 5 µs of any one thread. So the total must halve, and the loop and the lane must each be split:

- **Frames and calls on separate threads**, in the process and in the gateway. That about halves the loop, and takes a third off the lane.
- **A process that sends straight to each leader's server**, so that attempts are checked on several lanes, and skip a hop.
- **Attempts that stay encoded.** The lane and each replica decode them into some twenty objects, only to check them and write them out again.
