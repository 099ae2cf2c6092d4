# What reading found that the simulation did not

Someone who had written none of it read the store, replication, the gateway's frames and commits, and the client's outcomes and views, looking for lost
data and wrong answers. The simulation had run over 60,000 seeds by then. Its clients use each id once and its commits are small, and the first two
bugs lie just outside that.

## Bugs

1. **A reused id stopped a group for good.** Commit an id in one group, and have another process use it again (`withId`) on that group and a second one. The second
   prepared, was told "committed at t" with t below its own proposal, and logged that. The invariant then failed in the log itself, so on every
   replica and at every restart. Votes from a group outside the attempt also kept a tally from ever being complete. A commit below the proposal now counts as a no, and only participants
   are counted. We considered putting a digest of the attempt in every vote and ledger record. That would also keep the second use
   atomic, but costs bytes on every commit to protect a process from itself. `ReusedIdTest`. A second use is now kept out altogether: see [adopting-ids](../../decisions/store/adopting-ids.md).
2. **One lawful commit could stop a leader.** A place in a list is a few bytes, but it may respread its neighbours. 8,000 inserts at one anchor, with ids of 900 bytes, made a
   feed step of 171 MB, and the mesh takes 96. No limit on the attempt can prevent that, as the size depends on the state. A step over 38 MB is now left out of the feed:
   hubs find a gap and copy afresh, and watchers get a catch-up. On one embedded server, that commit stopped the server before and commits now. `FeedTailTest`.
   That commit is now denied: see [below](#what-one-commit-may-cost).
3. **Half a commit, by way of a catch-up.** A client knew that a commit in doubt had reached another share only from that share's entries, and a net change or a first copy has none.
   Holding every view that has a doubt after a catch-up would have stopped all views for as long as a third group is down. So a doubt now names the shares written elsewhere, and the view waits only while one of those is open and
   lacks the doubt. The price: an open of such a share waits too. Groups learn those shares from empty parts, four or five bytes each, which left the log's format alone. `ViewsTest`, `ParkingTest`.
4. **An id's owner could be chosen.** It was an unkeyed 31-bit hash of the token's subject. A wider hash would have changed every id on the wire and in the API, so it is now keyed with a secret
   in the directory. A restored cluster has a new secret, and answers *expired* for older ids of any owner. `JwtAuthenticatorTest`, `AccessTest`.
5. **Too many small writes were reported as unknown.** A gateway then decoded two million items of a packet, and ended the session each time that the attempt was sent again. The Java client now refuses it. `OutcomesTest`.

Nothing was found in the last voter, the lag, relayed parts, detours, the unlogged no, escrow, the ledger's floors, rejoining, or the second flight of appends.

## A second reading, after the work on speed

It covered the packed copies, closed times for each share, shortcuts, the log's own acknowledgements, rehearsals, twins, and the queues and leases of turns. Reading found one bug, and a sweep of fresh seeds another.

6. **Chosen keys could hang every subscriber.** A tail's index stayed a quarter empty on each append, but not when the tail grew: keys that share a chain in the small
   index can each start one in the larger. 128 deletes, with keys searched out in under a second, filled it, and the next look-up never ended. The hash has no secret, so any
   writer could choose such keys. A tail that would fill its new index is now folded instead. `TailTest`. Chosen keys can still make one long chain, which costs a read at most one pass over the tail.
7. **A replica could fetch checkpoints for ever.** The reading had passed over the new pace of a fetch as a matter of speed; one seed in 1,500 showed that it is not. With two pieces on their way, the
   leader replaced its checkpoint before it had arrived, each time, and the group stayed a voter short. A transfer that has been overtaken is now followed by one without a pace and
   with eight pieces on their way, as all were before. We did not drop the pace, which spares the leader's commits in the usual case. A network too slow even for that still never catches up. `CheckpointingTest`. That seed passes now, and so did the next 5,000.

What was suspected, and why it holds:

| Suspicion | Why not |
|---|---|
| A reader of an old version sees a later change | It skips positions beyond its own length. A slot is released after its link, and its hash bits never change. Four threads that read, compared and folded old versions beside a writer made 76 million checks without a miss |
| A reused id gives a commit below a raised time, and stops the group as in bug 1 | A decision is measured against the raised time, which checkpoints keep |
| An age or an open misses a commit whose time is known but not yet logged | `Latest` waits for the decision itself. The simulation needs 498 seeds to catch the opposite, so `LatestTimesTest` was added |
| An attempt that went by both sessions is called refused | Only a refusal takes a copy off the count; a shortcut that ends does not. `ShortcutTest` |
| A shortcut outlives its token, or keeps old rights | It is a session like any other, and is renewed by itself. This had no test: `AccessTest`, `ShortcutTest` |
| A false `Have` moves a clock | Groups are asked only for times that the gateway's own clock has passed |
| A restarted server is taken for a twin | That takes an answer from another run, to a question asked after the restarted one greeted |
| Turns that pass each other deadlock across groups | An older turn waits for a younger one only for the grace, at most 0.4 s |

## What one commit may cost

We feared for the gateway's lane, and meant to decode large packets in slices. A measurement showed that the group's thread suffers far more, and it also sends the heartbeats. One process
committed, while a bystander added to counters in all groups of three servers. These are single runs on a busy machine, the first on shared cores.

| One commit | Bystander's longest wait, before | Now |
|---|---|---|
| 250,000 small puts | 0.34 s | 0.36 s |
| 2 million reads | 0.62 s | over the limit |
| 2 million small puts | 2.8 s, elections, 3 failures | refused in the client |
| 100,000 inserts at one place in a list (under 2 MB) | 8.5 s, elections, 2 failures | denied, 0.31 s |
| 8,000 such with ids of 900 bytes | an entry of 171 MB | denied, 0.43 s |
| 100,000 patches of one object of 1 MB | not tried | denied, 0.47 s |
| 40,000 appends to a list | not tried | committed, 0.32 s |

No election took place in that run. On cores with a load of 100, such commits held the bystander up for 2 s and did cause elections.

- **Items** went from 2 million to 250,000, which also bounds decoding, in the lane and in each replica. 16 MB still fit in one commit if objects have 64 bytes.
- **What depends on the state is rehearsed** before the vote (`Rehearsal`). The first version stopped in mid-write at 250,000 changes. That cost a second, and would have refused for ever the one insert
  that must move a long run of neighbours. Now the limit is 8 MB and is checked between writes, so a single insert always passes and is not rehearsed.
- **An entry stops growing** once its step is too large to be fed.

Not bounded: the time of one pass over a very long list. Range reads were not either, until [later](../../decisions/store/range-reads.md).

## Tests that had been replaced

| Test | Verdict |
|---|---|
| `RandomFramesTest` demanded a net change of each seed | Luck: 40 seeds gave 0 to 20 with skipped beats and 3 to 16 without. Each seed now forces nine as well, and the faults must give eight in all |
| The storm's bound, per process | The old one demanded fairness between transactions, which is not promised. No looser for a process with one thread |
| Read-only commits in the model | The old one was wrong. The new one tried each missed commit only alone; it now also tries them together. It still passes over a missed commit whose guard fails on the reader's state |
| The bound on cluster time | Unchanged for fine clocks, and coarse ones did not exist before |
| No bit is flipped in an empty file | The harness threw there, and the dice are otherwise the same |
| The slow checkpoint | Same assertions. It now stalls the checkpoint's own file, where it had slowed a whole loop |
| `GroupWithoutMajorityTest` | Wording only: the refusal must name the share. The group's number is still demanded of the status |
| `ConnectionTest`'s hops | Follows a deliberate back-off. The first hop has 4.25 s instead of 2, and gains a lower bound |
| `InterruptedCommitTest`, `Sighting` | As strict: the old cases run with relays lost, and held messages include relays and detours |
| `EndlessDeletesTest` | Its first two versions were not kept. As it stands, a disk that never shrinks would gain 200 MB against a slack of 80 |
| The audit's `Watchers` took a commit for parked only if it was told over a second late | The old one was wrong: a group that votes on its return makes the gap as small as a microsecond. A smaller gap now passes only if the commit was sent over a second before, and a view showed a doubt meanwhile in a share that it writes. The record does not say whose doubt that was |
| `NeighbouringTurnsTest`'s bound on the wait | True, but it caught none of five planted faults. It now checks the order of grants too ([passing-turns](../../decisions/store/passing-turns.md#what-shows-that-nobody-starves)) |
| `ReusedIdTest`'s two forged attempts, after their session was made to open its shares first | As strict: each fails with its half of bug 1 put back. The second had once stopped meeting the undecided attempt unnoticed, so it now demands the stray vote |
| The drill's load after a restore | As strict again: 17 s of load, and the same verdict. Read, not run |
| The audit's rules for late commits, shared ids, broken paths, zones and the time between faults | Stricter, but for [one lost demand](../../decisions/verify/audit.md#late-commits-exactly), which is back. The one new excuse, a refused id, holds only for a use that had a rival |

## What a read of the rest found

Each was found by reading, not by a run, and has a test that fails without its fix.

| Where | What could happen | Why nothing had shown it |
|---|---|---|
| `CheckpointFolder` | A replica that fetched a checkpoint while writing its own lost its place in the queue for the next, and wrote no more | The storm's checkpoints are written in one step |
| `Validator` | A put and a patch, or two patches, in one attempt took an object past 1 MB | Each patch was checked alone. The check is now the rehearsal's, which also bounds its cost |
| `Queues` | A ticket kept all who had come and gone behind it, claims and all, for as long as it waited | Honest queues are short-lived |
| `Sockets` | With no file descriptor left, a failed dial was reported on a thread of Netty's, and a roll call threw on the server's loop | No test ran out of descriptors |

## A reading of pledges, pending writes, gathering and referrals

It found nothing that breaks a promise, and one cost. A checkpoint listed its shares in the order of a hash table, and loading it filled a smaller table of the same kind from one end. For 100,000 shares
that copy alone took 462 ms, and by ascending id it takes 46, both on a busy machine.

No unit test covers the hub's check that a pledge is for its own index. Without the check, 6 of the first 60 seeds fail.

| Changed test | Verdict |
|---|---|
| The audit's `Watchers.isRightlyLate` | Stricter: it gains a condition and loses none. The doctored records keep their verdicts, and one is new |
| `ReusedIdTest` | Stricter: one more assertion, whose tap drops nothing |
| `Shape` draws how long gateways may be uneven | As strict, with the same seeds and floors, but each seed now tells another story. With that draw taken out again, the 300 seeds pass too |

**`votesAreNotChasedWhileAllOfThemAreSlow` is tight, and the system is not at fault.** It demands over 40 commits in 2 s. Its eight writers move nearly in step and each commit takes about 350 ms, so
the window holds five or six rounds: 40 to 49 commits over 150 seeds, and just 40 in three of them. Over the next 10 s every seed made 43.4 to 46.4 in each 2 s, and before these changes 43.4 to 46.6.
Two other seeds exceed the bound on chases, with 5 and 10, where 62 did before. The test was left unchanged then. It now demands the same rate over 10 s.

## A reading of moves, deletions and lost groups

Somebody who had written none of it read the moves of shares (store, hub and `Split`), deletion, shares that leave and rejoin a view, filtered feeds, excerpts and `Intake` in both clients, the gate for
rejoining replicas, and the recovery of the write-ahead log. Neither bug that they found lies within one mechanism.

- **A backup could lose an object.** It left out a share as soon as the directory had marked it for deletion. But the share takes commits until its group has heard, so one could move an object out of it after the cut,
  and the backup then had the object in neither share. A cut now waits until the deletion has finished. The price is that a deletion which waits for a lost group holds a backup up too. `BackupTest`, which fakes the listing to hold that moment open.
- **A new share could freeze a view.** The Java client noted by name which shares had a commit that was still in doubt elsewhere. After such a share was deleted and another created under its name, the view stood still for as long as
  the doubt lasted, and the creation never returned. The note now goes with the share. The TypeScript client notes ids. `DeletedShareTest`.

The simulation tried these mechanisms mostly one at a time, so it got an act in which they meet, `Reshuffle`. It found nothing: 2,650 seeds of the act alone passed, and 2,000 in which it followed a turmoil and nearly always had random faults too.
Of four faults planted to try it, it caught two within 105 seeds: a hub that drops the entries that it missed in a move, and one that takes entries from a share's earlier stay. It did not catch, in a minute each,
a hub that follows the seal of an earlier stay, or an age that ignores the seal's time. So those two rules rest on reading more than on this act.

| Suspicion | Why not |
|---|---|
| A hub follows a seal to a target that the share has not reached, and takes that group's closed times. | Nothing is written between the seal and the arrival, and the target's commits lie above all that it has closed or pledged. |
| A share returns to a group whose feed the hub is far behind on. | Older entries are dropped by the seal's time or the copy's index, and older seals by the number of the move. |
| A pass from a deposed leader overwrites newer objects. | It also lowers the time up to which the target has everything, so the next pass brings them again. |
| The unlogged no is wrong once the share has left and come back. | Keys keep their times, and forgotten deletes their horizon, so the read stays stale. |
| A process names a group that has no note of the share, which would pass its reads as those of an empty one. | An honest process hears of a target only after the seal, and that needs a pass in the target's log. |
| A hub takes a share that its directory lacks for a deleted one. | It holds only shares that it found in its own copy, which never goes back. |
| A shortcut's frame speaks for a deleted share whose last commits it never had. | Its gateway says so before any frame, and both clients then drop the shortcut. |
| A share's entries are missed between two filters. | They are collected only from the first feed with a filter that has the share, and the copy must be no older. |
| A share returns below a view that a shortcut has moved. | The process tells its view before it asks, and takes nothing ahead until the frame has ended. |
| A share returns with a commit whose doubt the process forgot while the share was aside. | Every return counts as a catch-up, and the doubt names the other shares. |
| A rejoining voter counts if the candidate heard it at any time before standing, and not only in the poll. | All that is needed is that the other votes were cast after it started. A voter that had stood in a later term by then would refuse. |
| A busy replica's repeated beats keep a deposed leader's reads alive. | No read rests on beats, only on a batch that has been applied. |
| A crash while damage is set aside hides it, or a reused segment's number revives old cells. | The note of incompleteness is durable first, and every spare file is deleted at the start. |

Two things were left. Shares that return together stay out together, if one of them would tear the view. And a new group refuses ids that are older than one resolved before it, which a moved share now meets too.

### The tests that were replaced with those changes

| Test | Verdict |
|---|---|
| The audit's ragged network, `CutOff` with a drawn tuning, `Recovery` | Stricter. |
| A throttled message speeds up when the throttle is lifted | As strict. The old model went on with a fault that it had called healed. |
| `PathsTest`, `TurnTakingTest`, `TroubledProcessTest`, the port's judge | As strict, but for the cases of mechanisms that were deleted. |
| `LargeTransactionTest` | As strict. A share may now be set aside where the whole view used to stand still, which the test never bounded. |
| `FallingBehindTest` | It no longer checked that the slow watcher gets the commit at all. It does again. |
| `LimiterTest` | It had been given 3 s to reopen where it had 2. At 2 s the limit was one call short, so the growth is now rounded and not cut off, and the test has its 2 s back. That was not benchmarked. |
| The audit's judge of watchers | An unavailable share excused silence about a commit even in the shares that the view held. It no longer does. `DoctoredRecordTest`. |
| `NobodyStarvesTest` | Its 3 s body moved to `SlowHolderTest` with the same bounds, but under a longer limit on turns. With the default limit such a body is now refused unless it says that it is long. |
| `StalledLinkTest`, `InterruptedCommitTest` | **Weaker, as the system is.** Without relays, a part that is not delivered aborts its commit, and holds views for up to 750 ms where it was 250 ([deleting](../../decisions/store/deleting-on-the-servers.md)). |

## A reading of the log, replication and the engine

Somebody who had written none of it read the write-ahead log and its recovery, all of `replication` beside MicroRaft's own sources, the `safety` packages, feeds, the hub, frames, the directory's commands, and the views, shortcuts and
outcomes of both clients. It found one way to lose commits.

- **Empty disks could revive a group as it once was.** A server that leaves a group keeps a floor, but only on its own disk. Let server 1 be down while 4 takes the place of 3, and let 3 then get a new disk. If 3 became a holder again and
  2 lost its disk, then 1 came back to all the voters that it knew of, and won unanimously. Only one voter had lost data, and yet the group went on from 1's log, and 4 stopped. The directory now keeps the floor ([rejoining](../../decisions/replication/rejoining.md)).
  `DirectoryTest` tells that story on whole servers, and `MovingTest` on replicas. The storm cannot reach it, as it counts a wiped server among the forgetful until that votes again, which one that has left never does.

One case remained, until [a second reading](#a-second-reading-of-the-directorys-floor). An empty replica takes the floor from the first directory that it hears of, and the floor rises only when a move has ended. So two empty disks could still do this if both heard only from the absentee, or both were holders in the same unfinished move.

The other suspicions were settled by reading, except where a run is named.

| Suspicion | Why not |
|---|---|
| A newcomer that replays the log through a time when it was the sole voter elects itself. | The library does that at its start only for a founder, which gets a placeholder. Otherwise it takes a timer, and the floor holds those. |
| Learners upset the library's count, or acknowledgements from before a change to four voters commit on two. | It counts voters only, and such acknowledgements lie below the change. The storm was also run with 2, 4 and 7 replicas, more moves and 90 faults: 1,500 seeds of each of its three kinds passed. |
| The library's snapshot lets a leader count entries that it has not synced. | That goes through the same submitted task as every other count, and the task runs only when the whole log is durable. |
| A restarted node takes a change of members for committed that is not. | It does so only for a change that has another after it, and a leader appends the second only once the first has committed. |
| Stale entries follow a checkpoint that was fetched just before a crash. | They are kept only if the log has the checkpoint's own last entry, or begins just after it, which takes a release that follows the truncation. |
| A retired segment held a truncation that an older one needs. | Segments go oldest first, and each is gone for good before the next. |
| A pledge is undone by a later feed, a parked commit, a seal or a new leader. | Each lies in a batch whose stamp is no lower than the pledge. |
| Replicas disagree after a checkpoint, through `Effort`, `Rehearsal` or the ledger's blocks. | Claims are counted and searched in the order of their holders, blocks are cut alike, and `largestBytes` only spares a look-up. |
| An overtaken `Follow` sets an older filter, and a share's entries are missed. | The hub takes such a feed for lost. |
| The main session's frame starts above the view, or a share joins below it, while a shortcut is ahead. | The gateway skips only to a view that the process has named, and nothing is taken ahead during a frame or an open. The TypeScript client has the same conditions. |
| A net change differs from its entries where patches, adds and deletes meet on a key. | A patch and an add are never combined, the base's deletes go first, and the client's sort keeps the order within a key. |
| A frame that turns from entries to a net change hides a parked commit. | Any section that is not entries makes the whole frame a catch-up. |
| A gateway refuses as expired a copy of an attempt that has committed. | The process counts that as one copy's refusal, and the earlier copy keeps the outcome unknown. |
| `heardThrough` passes a commit in a share that is aside. | It could, but the id then resolves as expired after an hour and not a day, and never wrongly. |

The same reader then read what was changed up to the release's freeze: times in the trees' leaves, prefetching, the checkpoint's writer, the feed's tail and filter, small batches that take commits along, and the clock's
two readings. Nothing was found there.

**The reading missed a bug that a seed found an hour later:** a write that was torn just after its first stamp made a recycled file look damaged ([write-ahead-log](../../decisions/replication/write-ahead-log.md)). The reader had taken over the format's
premise that a disk writes a cell whole or not at all.

### The tests that were changed meanwhile

| Test | Verdict |
|---|---|
| The audit's `Aftermath`, and its deadline for a slow body | Looser in three places where it had contradicted the documents. Each allowance needs evidence from the caller's own connection, and has a doctored record. That for a process which has just woken does not ask which share the call used. |
| `RecoveryUnderLoadTest`'s reader is given only the gateway that it can reach | As strict. The time is still taken from the first chunk to the last. |
| Torture's `isWhole` passes over an overload | The old one was wrong, as a busy machine makes a true overload. A clean status is now demanded once the load has ended. But torture no longer notices an overload that a fault leaves behind for as long as the load lasts. The audit and `HotKeyBacklogTest` still do. |
| `Footrace` lets its busy commits end before it demands another | As strict. The race is over by then, and the old one could exceed a limit that it had drawn itself. |
| `Recovery` excuses one refusal as unavailable, within 120 ms of the healing and only while shares are moving | Looser by just that. The old one could demand a commit before the gateway had heard from the share's new group, which nothing promises. A second call must then commit, and all else is demanded as before. |

## A second reading of the directory's floor

- **The floor is sound.** It is a committed position, so the most complete log always reaches it. A new group and a restored cluster start with none, and a disk that has entries does not take it, so a restart of all servers is as before.
  One flaw costs only time: after force has given commits up, the directory's floor may stay too high until the next move, and an empty stand-in then needs force as well.
- **The harness is as strict.** Its default floor says only that the group has committed, as the flag did, so no older story or storm leans on the new rule. Nor do the storms test it.
- **Both cases that it left broke promises 1 and 8,** with two of the three voters' disks intact. On whole servers the absentee came to lead, and the status later named no problem. They are [mended](../../decisions/replication/rejoining.md), and have stories in `DirectoryTest` and `MovingTest`.
  Nobody else has read that fix. The same loss with old copies in place of empty disks was reproduced too, and is a [known limit](../../../docs/replication.md#old-copies-of-former-voters).
- **Dropping the copies of closed shares when memory is short** takes the old path, only sooner, and still only for a copy that nobody holds. Nothing was found.
- **After the fix** 36,000 storms and the simulation's first 300 seeds passed. A longer run was cut short, and one of its seeds failed: see [simulation](../../decisions/verify/simulation.md), seed 400,862.
