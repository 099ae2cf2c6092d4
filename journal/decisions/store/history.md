# The history and its change feed

**Status: current.** [feed-without-skips](feed-without-skips.md), [where-the-history-is-whole](where-the-history-is-whole.md) and [history-through-recoveries](../host/history-through-recoveries.md) build on it.

## The problem

Billing needs every move. A watcher that paused for 15 s saw 1,783 of 4,602 commits, and an outbox in a queue filled the heaps and stopped the port.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is kept | What the applier made: each change, and the object before it | The Raft log lacks the objects before, and the changes of prepared commits. The object after follows from the other two |
| Who copies | The applying thread, from pages that it has just touched | We had planned to hand references to another thread. But objects are now overwritten in place |
| Durability | Replay makes the same blocks again, so only a checkpoint waits for an fsync | An fsync for each batch would compete with the log's |
| Order in the files | As applied. A reader sorts | Sorting first means holding all that follows a parked commit, for as long as a group is lost |
| A position | Time and id, the same in all groups | A vector of indexes would change with each growth and merge |
| Who merges groups | The gateway, anew for each page | In the clients it would be written twice. A stream would need state to hand over |
| Consumers | In group 1's log | In the directory each acknowledgement would be a version that all servers save |
| Names of deleted shares | Logged when a share leaves a group | Tombstones in the directory would need a limit, and be saved with every version |
| A history that falls behind | [The replica waits](feed-without-skips.md) | At first it dropped batches, but all replicas dropped the same |
| A store's holes | Fetched from any store, by block numbers that all agree on | Sending history with a checkpoint would delay the replica's vote by gigabytes |
| A pattern wider than the token | Refused | Leaving shares out would be a silent gap |

None of the alternatives was built or measured.

Adds to a counter commute, so with several groups they can be applied out of the order of their times. The reader corrects their values, or a mirror could end with the wrong one.

`ReadFeed` needs no consumer, and its records have raw keys, changes and objects. So a continuous backup can go forward with it, and a look into the past backward.

## What the simulation and the trials found

- **Disks replaced in turn lost the history.** A server was ready before it had fetched any. It now waits, but only in its first 15 s: on a link of 100 KB/s, waiting for all of it doubled the time. Fetching also had to yield to checkpoints.
- **Removing a sole replica's server lost it too,** as a removed server is not listened to. A leader now ends a move only once it has fetched what others have.
- **Cluster time leapt by 15 days,** and everything expired. We had chosen it as the clock that cannot jump. A segment is now only as old as both clocks say.
- **A retired group's log is never replayed,** so a power cut took the end of its history. It now syncs before it hands over its final state.
- **Stores reported losses that a replay was about to mend,** after a failed write and just after a start.
- **`hawser changes | head` ran on, and acknowledged everything.** `System.out` swallows errors.

## Numbers

Three servers with one group on a quiet machine of 32 cores, with `history.size` at `0m` and `32g` in turn. Processor time is that of all servers' nine busiest kinds of thread.

| `peak --scale 0.04 --rate 6 --writers 8`, 14,200 commits/s | Without | With |
|---|---|---|
| Cores | (timed out); 3.29; 3.30 | 4.15 (the host withheld time); 3.41; 3.29 |
| Of which the history's threads | 0.01 | 0.13; 0.10; 0.10 |
| `status`, confirmed p99, ms | 12.3; 14.1 | 20.4; 15.6; 14.1 |
| `status`, visible p99 | 28.8; 28.4 | 35.3; 29.1; 28.4 |
| The worst class's p99 | 29.2; 30.0 | 47.4; 32.5; 36.1 |

So it costs about 3% of the processor time. **We have not shown that it is free in p99:** the worst class was 3 to 6 ms slower, in too few runs to be sure.
At 30,000 commits/s (`--scale 0.05 --rate 10 --writers 10`) the cluster was at its limit. Without history two runs collapsed and one had a p99 of 34 ms. With it one collapsed, and two had a p99 of seconds while they ran above the offered rate, which suggests a backlog from the warm-up.

A commit of `peak` takes about 590 bytes, so 32 GB hold a full port's last 16 minutes. At 30,000 a second the writing thread took **1.3 µs a commit on each replica, where the aim was well under 1.** The recording on the store's thread was lost in the noise, and was not measured by itself.
The kernel alone takes 0.3 µs for those bytes ([append.py](history/append.py): 0.5 to 0.6 ms a MB, 0.45 with rare syncs, 0.3 with direct I/O). Much of the rest is probably a hundred wake-ups a second, as the thread took nearly as long at half the rate.

[Catching up](history/CatchUp.java) on 830,000 commits, in a cluster with no other load, ran at 174,000 and 190,000 a second in a new process, and at 289,000 to 348,000 once warm. On a host that withheld most of its time it ran at 45,000 to 174,000.
Its effect on others' latency was not measured. `hawser changes` printed 35,000 a second on four busy cores.

## Open

- If a commit with an add was parked for long, its page reads all that was applied meanwhile.
- A full disk has been simulated, and not tried on a real one.
- Next for speed: keep the file open, write less often while nobody waits, and skip the sorting of records that are in order.
