# Deciding without the objects

**Status: current.**

**Reading, deciding and applying a commit takes the leader's thread 1.7 to 2.2 µs where it took 7.6 to 8.3,** on two million containers with a cold cache. About 4 µs of that have only moved to a second thread.
In one profile of full `peak` on 46 machines it took 2.3 µs where it had taken 12, and the second thread 5. A commit of 32 MB still stalls the others for well over 0.1 s.

## The problem

[On many machines](../../runs/0.4.0/one-log-many-machines.md) applying was 23% of the leader's 26 µs, deciding 19% and decoding 4%. Nearly all of applying was the objects and their history, which no vote and no feed needs.
Deciding was mostly garbage, and descents of a cold tree to show that an arriving container's key was absent.

## The design

- **The objects lag** (`LaggingShares`). The group's thread applies a commit to the ledger and the feed, from its bytes. A helper changes the objects and records the history. Under 2 KB of commits are done at once, so a lone commit wakes nobody.
- **Whoever needs the objects runs the rest of the queue itself** (`SharedTasks`). So no reader had to change, nobody waits for a thread to be scheduled, and the simulation runs the same code. The lag is at most 512 KB of log, but for a while after a large commit.
- **One flat queue has all writes that the objects may lack** (`PendingWrites`), whether applied or not. Rows are chained by hash, as in a compressor's window, so dropping a batch removes nothing. It replaces a hash map and an object for each write.
  A key without a row is read from the lagging share, under that share's lock, which the helper holds for one change at a time. A bucket that a writer has crowded falls back on sorted trees.
- **The index of a share is exact** (`PageIndex`). One miss shows that a key is absent. The hints before it were never removed, so travelling containers pushed the live ones out.
- **The ledger** has each origin's highest birth, behind a direct-mapped cache. A new id costs two lines.
- **A checkpoint is loaded by appending** to the last page, with no search and no copy.
- **A replay runs on up to five threads** (`ParallelReplay`). Only the history needs the order between shares, and after a restart it has all but the last batches already.

## What each step gains

[DecidingCost.java](one-log-deciding/DecidingCost.java) has `peak`'s data, origins and ordinary mix, with history, and sweeps 4 MB between the steps. It has no conflicts, turns or sockets.
These are the last rounds of three runs each, on four cores of a busy machine. The last two rows alternated, and the first ran a minute before them.

| | Reading and deciding, µs | Applying, µs | Helper, µs | Garbage of the group's thread, KB |
|---|---|---|---|---|
| Before, with attempts decoded from a bundle | 2.6; 2.8; 3.0 | 4.9; 5.1; 5.4 | | 4.2 |
| From bytes, with the queue and the index | 1.3; 0.9; 1.2 | 5.3; 3.8; 4.7 | | 2.4 |
| And the second thread | 1.5; 1.3; 1.2 | 0.7; 0.6; 0.5 | 4.4; 3.8; 3.4 | 0.5 |

The garbage that is left is the batch and the feed's step. Loading a checkpoint of 774 MB takes 0.7 to 0.9 s, where it took 2.3 to 3.2. Freezing one takes 33 to 47 ms in code that has never run, as before.
The live heap was 1,100, 1,331 and 1,112 MB, against 1,112 to 1,120. We did not look into the second figure.

In one run of `moves --clients 4` on 32 quiet cores, at 112,000 commits a second and 1.66 attempts for each, a follower's thread took 1.45 µs and its helper 2.3. The leader's took 8.2, of which about 3.5 were reading, deciding and applying, losers included.

With snapshots that are 2 s old, a quarter of the attempts lose, and deciding takes 2.4 and 2.6 µs. It took 2.2 and 3.0 before all of a table's reads were prefetched, so that change showed no gain.

With six groups, `moves --scale 0.1` on four busy cores made 15,400, 14,300 and 15,900 commits a second, against 16,200, 17,800 and 14,600 before. The runs alternated, and the new side had many other changes too. A small loss is not ruled out.

## Stalls and starts

[stalls.sh](one-log-deciding/stalls.sh) times a small commit on another share, again and again. These are its longest waits, in ms.

| Beside | Before, on 32 quiet cores | Lagging objects, on the same | And the estimate, on four busy cores |
|---|---|---|---|
| A commit of 240,000 small objects | 1,517; 1,429 | 774; 626 | 822; 574; 358 |
| A commit of 32 objects of 1 MB | 243; 224 | 265; 231 | 369; 250; 295 |
| Four opens of 550,000 objects | | | 55 |

So about 0.2 s remain for taking 32 MB through one log, even on one machine. A checkpoint was not timed by itself. The run of `moves` above wrote some, and its longest stall was 82 ms.

With two million containers and a replay on one thread, three stores on 32 quiet cores served 12.5 s after their start: 3.4 s until they listened, 1.3 for the checkpoint and the election, and 7.8 for the rest. On many machines it was 15 s.
With the parallel replay, one store on four busy cores served 3.6 s after its election, from a log that was due for a checkpoint. But it had taken 7.6 s to listen, probably for touching its heap. **So the goal of 8 s has not been shown.**

## Options that were not built

| Option | Why not |
|---|---|
| Trusting the client that a deleted key is present, and a blindly written one absent | It would spare a sixth of what is left. But an honest client may delete an absent key, and every watcher would have to ignore that |
| Catching up only the share that is asked for | A batch's moves across shares touch a quarter of all shares, so about a third of the work would come back to the leader |
| A lock for each run of 128 changes | The leader would wait for hundreds of microseconds at a time |
| A second table of all keys, for the leader alone | Every replica would have to keep it, or an election would take half a second longer |
| Several helpers while the history is recorded | Each would have to keep the values before its changes, which the log's size does not bound |
| Logging a large commit in pieces, ahead of its decision | It needs new stored bytes, and validation in slices. The gateways would still take it in one step |

## Wrong guesses

- We kept each merged object with its row until the helper had passed it. A few bytes of log can patch a megabyte, and `FeedBurstTest` found 52 MB. A key now keeps one, and a large one goes when its batch is applied.
- We took the lag for a cure for large commits. But the next batch found the limit passed, and the group's thread did the work after all. And two fifths of deciding one was a trial of its patches on a copy, which an estimate now spares.
- Our first probe of stalls called `create` before each commit, and so measured 100 ms for all of them.

## What it costs

- A copy's chunk waits for the helper, without blocking the leader. A range, a list, a checkpoint, a new share and a commit across groups block it until the objects have caught up, so workloads of those gain little.
- The index takes 11 to 20 bytes for a key, where the hints took 8 to 16.
- The simulation interleaves the two threads only between tasks. `LaggingSharesTest` runs real ones.
