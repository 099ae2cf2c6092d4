# What a large commit costs others

**Status: current.**

An outside check found that a commit of 5 MB stalled unrelated shares for 150 to 210 ms. The target was a p99 under 50 ms for writers of other keys. **It is met for large objects and in other groups, and missed in the same group for many small objects.**

One process made a commit of 5 MB each second. Six others, one for each group, each added to a counter 100 times a second. There were three servers on one machine of 32 cores, shared with other work. All figures are single runs of 10 to 15 s.

## Where the time went

Only the large commit's own group stalls. For 80,645 objects of 50 bytes, at a load of 32:

| Step | ms |
|---|---|
| The lane passes it on, and the leader decodes it | 10 |
| The leader encodes the batch and cuts it into entries | 6 |
| It is sent, and synced on a majority | 13 |
| The leader applies it, mostly searching the tree | 33 |
| The followers hear of the commit and apply it. The next batch waits for one of them | 35 |

The last step need not come after the one before. A leader now tells its followers that a command of several parts is committed before it applies that command itself.

Our first version of that changed nothing. The notice was queued, but a loop runs timers that are due before posted tasks, so the leader began to apply before the socket had been written. The test with a simulated network could not show that.

| The commit | p99 and longest wait in its group, 0.2.0 | Now | p99 in other groups, then and now |
|---|---|---|---|
| 997 objects of 5 KB | 30, 62 ms | 25, 49 ms | 4 ms or less |
| 80,645 of 50 bytes | 117, 153 ms | 53, 75 ms | 5 ms or less |
| 227,272 of 10 bytes | 378, 413 ms | 121, 176 ms | 5 ms or less |

The load was 13 to 40. *Now* also has the other changes since 0.2.0. This one alone, with the data folders in memory and a load of 10 to 18, took the second row's p99 from 61 and 63 ms to 47 and 44.

## A wrong guess

Some runs stalled every group for 200 to 300 ms, and we suspected the log that the groups share. But one of two runs with no large commit at all did the same, and none did with the data folders in memory. It was most likely the disk, which other work was using.

## Not tried

What is left is the work itself, about 0.4 µs for each write applied, on a thread that the group's other shares need too. Remembering the last leaf of the tree would help only keys that come in order.
Applying a commit in slices would remove the stall, but it would bring back the pending changes that [waves](waves.md) had, and that have been deleted.

## With one log, and 32 MB

**A checkpoint and four large opens stall others for under 0.1 s. A commit of 32 MB still takes them 0.15 to 0.8 s.** These are the longest waits of [Stalls.java](one-log-deciding/Stalls.java)'s probe at `24ec7124d`, with three stores and two gateways on six cores of a busy machine.

| Beside | ms |
|---|---|
| Seven checkpoints of 550,000 objects on each replica | under 40 |
| Four opens of that share, four times | under 40. One run on an earlier build had 60 |
| A commit of 32 objects of 1 MB | 205; 186; 303; 186; 282; 147 |
| A commit of 240,000 small objects | 762; 422; 356; 637; 300; 315 |

Such a commit makes a checkpoint due at once, and freezing waited until the objects had caught up. A profile showed 460 ms of that on one store's thread. A checkpoint is now put off meanwhile, unless a follower needs it, or the log runs short of entries or grows by another quarter.
In two alternated runs of six commits each, the median wait went from 520 to 450 ms, and the worst from 1,085 to 639. That is within this machine's noise.

Nothing else is both local and large. Deciding 240,000 writes takes the leader 230 ms: 85 to enter them as pending, 55 to validate, 50 to add up their effort, and 30 for the estimate of growth. The 32 large objects take it under 30 ms, and the rest is sending, writing and syncing them ahead of the small commit.
The goal needs a commit that is logged in pieces, and validated in slices.
