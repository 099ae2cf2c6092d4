# A busy replica is not a dead one

**Status: current.**

## The problem

`LargeTransactionTest` commits 18 MB over three groups and demands that no election happens. It passed on two idle cores and failed on two busy ones, and [three guesses](../verify/rig.md#elections-in-largetransactiontest) had not helped.
We pinned it to two cores with three spinning processes on each, logged every message of Raft, and sampled the store thread every 40 ms.

The followers were right. They do not count their own pauses, and the leader really had been silent, for up to 1.75 s. Its thread was at work all that time:

1. **It applied its 6 MB and sent them to three hubs in one task.** Its beats waited behind that task, even those that it had already queued.
2. **It allocated about 30 MB for each hub.** The filter copied the entries although all of them passed. The parcel then grew to exactly their size, so the one byte that follows doubled it, and it was copied once more.
3. **It did so about three times.** A hub that had no feed for 0.3 s asked for a rewind. The requests queued at the busy leader, and each had the piece sent again. So the slower the leader was, the more it had to do.

The same thread follows the other groups, so it did not answer their leaders for over 900 ms either, which is when a leader gives up.

## What we did

- **`KeepAlive`.** At each tick a replica leaves its beats, or its answer to one, where the server's control loop finds them. That loop sends them while the replica's tick is late, for 2.25 s at most, which is the patience that a stuck disk already had.
  They are ordinary messages, delayed and repeated, so no format and no rule of safety changed.
- **A hub rewinds only once the leader has answered a round.** The answer travels behind the feed, so a feed that still stands then is lost and not slow.
- **Two copies for each hub,** of 12 MB together.

These are the runs, on a machine whose own load went from 30 to 130 on 32 cores. The first three rows took turns, and the last came later.

| | Runs | Passed | An election | A share was set aside |
|---|---|---|---|---|
| As it was | 8 | 2 | 2 | 4 |
| Fewer copies | 8 | 3 | 3 | 2 |
| That, and `KeepAlive` | 8 | 6 | 1 | 1 |
| That, and the later rewind | 13 | 10 | 1 | 2 |

A run that stopped at a share that was set aside never got to count the terms. In traced runs, the large pieces that were sent fell from between 20 and 26 to between 6 and 10. One for each hub and group would be 9.

## What it costs

A leader whose store thread hangs while its server lives is replaced after about 2.7 s, where it was 0.5 s. A server that dies, is paused or is cut off sends nothing, and is replaced as soon as before.
A leader may also repeat an append to a busy follower, since it now hears from it. The directory's replica runs on the control loop itself, so nothing keeps it alive, but it has no long tasks.

## The test was also wrong

The test is older than [setting shares aside](../client/lost-group.md), and read all three shares from the first snapshot that had any of the commit. On starved cores a group can be busy for over 2 s, and that snapshot then rightly lacks its share.
So the test had come to judge speed. It now demands that every share in that snapshot is whole, and that all three come to be held and whole. Its size, its cluster and its demand on the terms are the same.

In that form it passed 25 of 26 runs with three spinning processes on each core, and 7 of 7 with four. In the run that failed, at a load of 115, the test's own JVM stood still for 2.5 s. That JVM carries the proxies between the servers,
so the directory's leader really was cut off, and all three servers' control threads stood still for a second too. The two elections in the table's last rows were in the directory's group too, but we have no trace of them.

The whole of `mvn verify` passed on two cores in 21.5 minutes before these changes. After them it passed in 45, with a spinning process on each core and much else on the machine.
The tests that run in real time also passed with three spinning processes on each core, and those of the TypeScript client and the pages with two.

## What we did not do

- **Longer timeouts** would slow every failover.
- **Applying a commit in slices** would keep the thread responsive, but everything that reads a group's state would have to cope with half a commit.
- **The mesh** still makes a connection anew when the receiving loop has been busy for a second, and drops what was queued on it. We saw that in 3 of 7 traced runs.

## A heap that grows

The test later failed once in CI, with terms of 10, 2, 4 and 1, and in 5 of 69 runs on a busy machine. We sampled the control threads from outside. In one of two failing runs that we sampled, the leader's stood for 0.5 s and 1.1 s in the kernel's `fallocate`, just as it lost its lead. We have no trace of the run in CI.
The servers of a `LocalCluster` have a ZGC heap that grows. It grows by `fallocate` on one file, under one lock, so every thread that needs memory waits for whoever is claiming the most. In a virtual machine new memory can take 30 ms for each megabyte.

`hawser server` claims its whole heap at the start, [for such reasons](../host/collector.md), and the test's servers now do the same. With a library that gave `fallocate` that delay, the old form failed four times of four (thrice by its terms, and once as its commit ran out of time), and the new form passed four times of four. It also passed 47 of 47 runs on the busy machine,
though the old form did not fail beside those either. A growing Shenandoah heap was no cure: its control thread stood for up to 0.9 s in page faults. A trial cluster without the setting `memory` can therefore still have a needless election, which loses nothing.

## Two tests that depended on their seed

Any change to the code gives the simulation's seeds new stories, so we ran two scenarios that had failed once on many seeds.

- `RecoveryUnderLoadTest` chased a vote that was only as slow as the others, on 6 of 200 seeds. A vote can take a round for the batch ahead of it, one for its own and part of a third for its way, and the patience was two rounds. With three, no seed chased one.
  On 2 of 200 seeds it makes exactly 40 commits where it wants more, which we left.
- `TroubledProcessTest` needs a slow process to get a turn. On 15 of 600 seeds its first attempt committed between two of its rival's commits, and needed none. It now starts another transaction then, and all 600 pass.
