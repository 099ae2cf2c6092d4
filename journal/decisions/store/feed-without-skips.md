# A feed without skips

**Status: current.**

## The problem

[A burst of patches made the history skip](../../bugs/patches-of-a-large-object-cost-the-feed-commits.md) on a healthy disk. We had promised that commits never wait for the history, that its heap is bounded, and that it misses nothing. Those cannot all hold, as a few bytes of log can replace a megabyte. There were two ways to a hole:

- **The rate.** Batches made history faster than the disk took it.
- **The size.** One batch made more than the heap could hold. The limits on effort keep a batch's patches to about 200 MB, but one commit can delete all of a store's data.

## Choices

| Option | Verdict |
|---|---|
| **A replica applies no batch while half of its room is taken** | Chosen, for the rate. Commands wait in the log, where they are small, and the loop goes on answering. It covers followers and replays too |
| **What a batch has beyond the room goes into a temporary file** | Chosen, for the size. It is not synced or read after a restart, so no format changes |
| Record a patched object once in a block | It does nothing for deletes, overwrites or patches of many objects, and changes the files and the wires. It would still save disk |
| Let the leader hold back the heavy writers | It would spare the others, but knows nothing of a follower's disk, or of a replay |
| Block the applying thread until there is room | A leader would be silent for as long as the syncs take, and the simulation cannot block |
| Pause within a batch | Everything that reads the state would have to cope with half a batch |
| Refuse commits that replace too much | Programs that work today would fail, and the limit would depend on the smallest heap |

Only the chosen two were built.

A checkpoint used to wait at most 5 s for the history. A long backlog can outlast that, and a crash would then leave a hole. It now waits as long as the history moves.
It also went ahead at once if the history's sync had failed, and so replaced the log that a restart would have replayed (seed 9400035). It now waits 5 s, in which a failed disk stops the log.
A history that stands still for 30 s is given up until it moves again. That time is counted by those who wait, so a paused process does not blame its disk.

## Numbers

Real processes, on three cores of a machine with twice as many runnable threads as cores. The trials are `edges` and `bursts` in [trials.txt](../../runs/0.4.0/trying-the-feed/trials.txt), with [Bursts.java](feed-without-skips/Bursts.java). The times are from single runs, and the cost under an ordinary load was not measured.

| Trial | Before | After |
|---|---|---|
| `edges`: moves that the consumer got, of 500 | 489; 453; 500 | 500; 500; 500 |
| 1,000 patches at once, heap 700 MB: gaps; patches committed in 25 s; a bystander's worst commit | 1; 694; 3.7 s | 0; 708; 4.5 s |
| One commit deletes 400 MB, three stores of 2 GB: gaps; its time; a bystander's worst commit | 1; 133 ms; 191 ms | 0; 534 ms; **953 ms** |
| Overwriting 100 MB; moves in a list of 100,000; six commits of 31 MB | not run | no gap |

We first blamed the fix for the patches' low rate. They conflict with each other, and were as slow before. Beside 2,000 of them a bystander once took 70 s, and was refused after waiting for its client's executor. It was in the same process, and that was not tried on the old code.

Of the 17 cases of `FeedBurstTest`, 15 fail on the old code. Random seeds now get a room of 1 byte to 16 MB, so that their ordinary commits wait and spill among all faults.

## What it costs

- When the history is behind, all commits of the group wait, and not only the heavy writer's. A store's groups share one writing thread, so others can come to wait too.
- The temporary file is written by the replica's thread, which is silent meanwhile, and would hang with the disk. Those bytes are written twice.
- If only the history's files hang, and the log's do not, a replica whose room is taken stands still for 30 s. A leader whose whole disk hangs gives way, as before.
- Nothing slows a leader for a follower's history. A follower with a slower disk falls behind in applying, and must make that up before it can serve as leader. That was not measured.
- A patch still costs its whole object on the disk. So 36,000 patches of 900 KB push everything else out of a history of 32 GB.

## What a review changed

- **No replica had ever waited.** `RoundTimer` wraps the state machine, and did not pass `mayApply` on, so the default said yes. Every test passed, because all the excess went through temporary files, which the replica's own thread wrote. The numbers above are of that code. A test now demands that a sole replica stands still.
- **Once it waited, the leader's heap grew by 52 MB** for 600 patches of 100 KB. It kept a copy of the object for each unapplied patch, and now keeps the last.
- **A hung history is no longer given up.** That cost 30 s and then the history too. Its leader now hands over after 2 s, and a sole replica waits, as it does for its log. Stopping the store was the other choice, but a hiccup of a network disk would then need an operator.
