# Replicas that come back

**Status: partly replaced.** An empty disk no longer votes ([votes-and-witnesses](votes-and-witnesses.md)), and `force-rejoin` gave way to [offline-recovery](../host/offline-recovery.md).

Raft assumes that a disk remembers. In an earlier experiment a wiped replica and a lagging one elected a leader that lacked 522 confirmed
transactions. A restored backup is the same fault, and looks like any restart.

## The first plan, and its hole

The plan: ask a majority of the others for their term, give up the vote in it, follow the leader, and vote again after holding an entry committed since the
restart. Working through it with five replicas gave a counterexample, of the kind in Michael et al., "Recovering Shared Objects Without Stable Storage":

1. C stands in term 2, and B votes for it. Nobody else has heard yet.
2. B loses its disk. It asks A, D and E, a majority of the others, and they all say term 1.
3. A, the leader of term 1, commits an entry on A, B and D.
4. C's request reaches E. C wins with B's forgotten vote, and lacks the entry.

Learning the term does not help, as the one who knows is C. What is wrong is that B's acknowledgement counted in step 3.

## What we built

**Acknowledgements of a rejoining replica do not count** until a fresh entry, which the leader appends on first seeing the replica's random incarnation
number, has been committed without it. A majority of the others then holds an entry that no candidate from before the restart has, and acknowledged it before voting in
any later term. So every vote that the replica may have forgotten is for an election that is lost, or for a term no later than the leader's.
The replica votes once it holds that entry, which comes after all that it ever acknowledged.

That commit *is* hearing the term from a majority of the others, with the incarnation as the nonce, so there is no separate exchange. Nor
need the replica give up its vote in that term: any other candidate of the term lacks the entry.

**A cold start is a unanimous election.** We first thought of a protocol of its own that collects everyone's log position. But a vote already says "your log is at
least as complete as mine, and I have left all earlier terms". So votes carry a rejoining flag, and flagged ones count only if every voter agrees. The
incarnations that voted count at once in that term. Staggered restarts and mixes of running and restarted replicas need no further code. Rounds carry a random number, against late answers.

**A floor** covers old memberships. Servers that left a group and start afresh, or a sole founder halfway through replaying the history, could otherwise be
"everyone" by a membership that is long gone. A replica durably notes how far the log is known to have reached, and backs no shorter one while it rejoins.

**The directory keeps a floor too.** A [later reading](../../runs/0.2.0/review.md#a-reading-of-the-log-replication-and-the-engine) saw that a leaver's floor goes with its disk, and that nobody thinks twice about the disk of a server
which no longer votes. If that server was made a holder again, then it, a voter with an empty disk and a server that had been down since before the move were "everyone". In the simulation they replaced the group's log with the
absentee's, and the one replica with all commits stopped. Now the leader reports its position when the voters settle, and a replica with an empty disk starts with that floor. It took the place of the flag that a group has had a leader.
We considered counting empty disks as damaged ones, which would also have stopped this. But that covers no case in which just half of four voters are empty, and it would have ended the stand-in that starts a group without force.
A floor from a history that an operator has given up would stop every later cold start, so a replica that votes lowers its floor to its own log.

**Empty disks count as damaged ones after all.** A [second reader](../../runs/0.2.0/review.md#a-second-reading-of-the-directorys-floor) reproduced both cases that the floor had left: two empty disks that hear the directory only from the absentee, and two in a move that has not settled.
So a replica that has never seen a term, in a group that has had a leader, is now incomplete until it has caught up. One stand-in among three still needs no force, but a majority of them does. A healthy group is not held up, as a newcomer is promoted only once it is complete.
The first version took every empty *log* for a lost one, and 14 of 9,000 storms then never elected: a founder that has voted may have no entry yet. The floor stays, for one empty disk beside an old copy. Two old copies [can still do it](../../../docs/replication.md#old-copies-of-former-voters), as nothing that they hold knows of the move.

The price: three replicas with one down cannot take a restart of another, and the argument above is not a proof.

**A model later found a hole in it** ([models](../verify/models.md#what-they-found)). A vote says that its voter has left all earlier terms, but not that it has stayed out of later ones since.
So a rejoining vote now counts only if the same incarnation answered the poll before the election.

## What the storms found

`StormTest` runs 40 random faults a seed under load, on 1, 3 or 5 replicas, with moves. It then heals everything and demands progress.

One seed in the first 20,000, and two in 20,000 with fewer kinds of fault, never elected a leader. Our first guess was a full log, and we built a remedy for that. The
seeds failed as before. (The remedy stayed, since a story can reach that state.) The cause was a rule of ours that a rejoining candidate needs a term that is new to every
voter. While the candidate waited for its disk, its answers to the others' polls told them its term, so they refused it. With a slow disk that would have been the rule,
not the exception. Now a voter only must not have *voted* in the term.

After the fix, 60,000 seeds of each kind passed. To see whether the tests can fail, we planted bugs:

| Planted | Failing storms of 2,000 | Caught by a story |
|---|---|---|
| Votes of rejoining replicas count | 165 | yes |
| Their acknowledgements count (the first plan) | 0 | yes |
| A replica votes as soon as it sees a leader | 8 | yes |
| No floor | 1 | yes |
| The leader ignores a new incarnation | 40 | yes |
| Four voters commit on two | 0 | yes |
| A follower acknowledges before its fsync | 2 | yes |
| The leader counts itself before its fsync | 130 | yes |
| The log is released before the checkpoint is durable | 0 | yes, after we sharpened it |
| Stale entries are kept after a checkpoint is installed | 21 | no |
| A vote may be repeated in a term | 0 | no: the poll before it already moves the candidate to a later term |

Random faults are weak at races that take four steps in the right order. Each such race that we thought of has a story; the ones that we did not think of are the risk.
