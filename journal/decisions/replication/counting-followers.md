# Followers that count the majority themselves

**Status: current.** It replaces the way of votes to commit in [one-log-feeds](../store/one-log-feeds.md), and its rule that hubs start again with a new leader.

## The problem

A crowded group's gateways get their feed and their votes from followers. With a hop *h* and an fsync *f*, a follower heard of a commit 3*h* + *f* after the proposal: the append, its acknowledgement, and the leader's notice.
But with three voters the batch is committed when the leader and that follower have it on disk. If both write at once, the follower can know that after *h* + *f*. That is the floor, since the batch must travel and be written.
On 46 machines a bare prototype gained a tenth in every class by it, and a handoff in three hops needs it.

## The design

1. **The word.** When the leader's fsync ends, its log's thread sends each follower `Synced`, with the term, the index and the follower's incarnation. It leaves at *f* and arrives at *f* + *h*, just when the follower's own fsync ends. So it adds no hop, and no change of threads.
2. **The word means "I would commit on your acknowledgement."** So it goes only where a majority is two, the members are not changing, the term has begun, and the follower is a voter that has been admitted. All rules about who counts stay with the leader. The follower only compares the term and its own incarnation (`OwnCount`).
3. **Votes go ahead.** The word alone gains nothing for a writer, whose vote would still leave the leader after 2*h* + *f*. A vote to commit is known when the batch is cut, so it travels in the append's packet (`PassAhead`). It names the term, the batch's number and the era, and the follower holds it until it has applied that batch.
4. **A vote still names the set of stores.** If the log has a later one by then, the follower drops the vote, and the leader sends it anew. So a gateway that has not heard of a second group still waits for its time round.
5. **A denial does not go ahead,** as the leader may have to queue the loser for a turn before its rerun comes.

Five voters and a change of members keep the notice, and the votes wait for it at the follower. A cluster at version 10 gets neither message. A group whose followers serve no gateway gets no words.

**Why a run that is replaced later may still use its word.** Its successor counts only once an entry beyond the word's index is committed without it. A word that was given before a change of members began is safe likewise: whoever stands under the new members has that entry, and so all before it.

**The Raft library** commits only at the leader, and has no call that tells a follower. We hand the follower the empty append that its leader would send later. That breaks the rule that every message comes from another node of the library, in one method.
The other way was a second commit index beside the library's. Checkpoints, truncation and the comparison of histories would each have had to know both.

## What each part gains

[Packets.java](../store/one-log/Packets.java) with `1,20,15000,0,1,120`, in the simulation, where work takes no time. A hop takes up to 0.5 ms there, and an fsync anything up to 1 ms.

| | Confirmed p50, ms | p99 | The leader's packets out, a second |
|---|---|---|---|
| Before | 6.28 | 9.00 | 3,308 |
| The word alone | 6.23 | 8.92 | 3,742 |
| Votes ahead alone | 6.25 | 8.97 | 2,754 |
| **Both** | **5.79** | **8.44** | 2,756, of which the log's thread sends the words |
| And a paced batch does not wait for the last | 5.80 | 8.52 | 2,754 |

Neither part gains time without the other. Together they gain less than two hops, because a follower now waits for two particular disks, where the leader took the quickest two of three. A follower whose disk is slow learns from the next append, and one whose leader's disk is slow gets the notice as before.

On 46 slow machines, switched every two seconds, a follower applied a batch 2.2 ms after its arrival and not 8.8, as it no longer waited for a busy leader. The header made 16% more commits, with an error of 5. The ordinary p50 was too noisy to show anything ([the run](../store/a-busy-leaders-loop.md#what-each-change-gains)).

The last row of the table was not kept. It cannot gain while a round is shorter than the pace, and on slow machines it would make more batches for a leader that is already the limit.

## What it costs

- A follower wakes up to twice more for a batch, for the word and for its own fsync. It is spared the notice.
- **A commit can be confirmed before its leader has applied it.** We checked what meets a snapshot or a bookmark from the future, and a hub's question that is ahead now waits for a batch and is no longer dropped.
  We missed one place, which a random seed found within minutes: [a reader's time](../../bugs/a-reader-gets-a-time-below-a-confirmed-commit.md) came from the state at its arrival. A later batch proves that a leader still leads, but no longer that it had everything *before* that batch. So read the state in the batch's callback. A second reading found no other such place.

## How it is checked

[counting.pml](../../../verify/model/counting.pml) has writes that take time, words that linger, a server that runs twice, and a fourth voter. It holds in these bounds, and finds each of nine planted faults.

| Bounds | States |
|---|---|
| `TERMS=3 ENTRIES=4` | 1,923,639 |
| `IN_TURN TERMS=4 ENTRIES=4` | 225,165 |
| `STAND_IN TERMS=2 ENTRIES=4` | 6,439,682 |
| `CHANGES=2 TERMS=2 ENTRIES=3` | 426,033 |
| `CHANGES=2 TERMS=2 ENTRIES=4` | Unfinished after seven minutes |

The fault of an entry from an earlier term needs four terms. Spin did not find it in three minutes while anybody could stand, so `IN_TURN` fixes the candidates. The model has no unanimous elections and no planned restarts, which the storms have, now with words in half of their proposals.

Traps 250 to 262 plant the same faults in the code, and five more in the store. `CountingFollowersTest` or `VotesAheadTest` fails for each. A follower that counts itself early at first survived the story of a failed fsync, since a replica with a failed disk takes no more messages. It took a disk that only hangs.

On real processes we ran a build that is always crowded, at 2,000 commits a second. It met hanging disks, a cut, a frozen leader, handovers, a wiped follower, and losses of power on the leader and on all. A recorder that shares no code with the product found nothing wrong in 185,000 commits.

## A new leader keeps its followers' help

At a change of leader, each hub went back to the leader for its feed, and lanes stopped gathering once the old leader's word had lapsed. The new leader called itself crowded only after a tick, and hubs heard that and moved at their next ticks.
So for 0.1 to 0.3 s it did the work of both followers too, with a backlog and cold code. On 46 machines each follower's thread is a third busy, half of it with feeds, and the leader's is over half busy already.

- A hub whose last answer came from a crowded leader takes the next one for crowded for a second, and goes straight to a follower.
- A hub that leaves a follower tries the other before the leader. We added that when the story failed: a dead leader still counts as fit for 1.5 s, so half of the hubs chose it, and fled from it to the new leader.

In `FollowersFeedTest` the new leader now feeds no other server's hub, after a planned change or a crash. We looked for other waits in a planned change, and found none that is worth a mechanism. It is about ten hops, three fsyncs and the 25 ms of `Stamps.REACH`, and lanes resend as soon as the successor announces itself.

[Rolling.java](counting-followers/Rolling.java) restarts each store in the simulation, at 3,300 commits a second, of which 110 are on one key. In two seeds no call failed. The longest wait was 32 ms for an ordinary call and 61 ms on the hot key, and half a second later all was as before. A follower's restart did not show.

On real processes at 5,000 commits a second, on four busy cores, a leader's SIGTERM failed no call. The p99 of that second was 24 ms, and no call of the run waited over 75 ms.
A rolling restart of stores and a gateway on those cores failed no call either, but commits stalled for 0.7 s once, and one call waited 5 s. We take that for the starting JVMs, which share the four cores with everything else, and did not trace it.
