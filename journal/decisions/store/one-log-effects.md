# The log holds effects

**Status: current.** [one-log-deciding](one-log-deciding.md) has since moved the objects to a second thread.

A leader now decides each attempt once, before it is replicated, and logs what came of it. Every replica applies that, and validates nothing.
**A follower takes about a quarter less time for a commit, and the leader about as much as before. The goal of 3 µs is missed, and no whole cluster has been shown to be faster.**
Half of the leader's time is now the applying of its own log, on the same thread. [A later change](one-log-store.md) made that cheaper.

## The problem

The log held attempts, and all three replicas validated each. So nothing could be decided while a batch was being replicated, each loser cost a record in the log and
in the ledger, and every constant of validation was a part of the log's format. With one group the leader's thread stopped at 34,000 to 38,000 moves a second, while it was
running for only two thirds of the time.

## The design

| Class | Job |
|---|---|
| `Rules` | Votes on an attempt, given a `GroupView`. It changes nothing |
| `Commits` | Turns writes into entries, and ends prepared attempts, on a `GroupView` |
| `GroupState` | The view that the log has made. All that leaves a server is read from it |
| `DecidedState`, `DecidedShare` | The leader's view: the state, and a table of what is decided and not yet applied |
| `Decider` | Runs `Rules` and `Commits` on that view, and encodes the effects |
| `Applier` | Applies the log's bytes to the state, on every replica |
| `LoggedAttempts` | Replays a batch of format 5, by running `Rules` on the state itself |

**The effects.** An attempt becomes `Committed`, with its entries in the very bytes that the feed sends, or `Prepare`, or `Deny`, or nothing. All other commands are logged as they were.
They are bookkeeping that can be repeated, and they look at no object.

**Nothing uncommitted leaves the leader,** by construction. Only `Decider` can reach the decided state, and it gives a batch's votes out only when that batch is applied.
Grants, copies, feeds, fences' answers and read-only commits go on reading the applied state, and none of their code changed.

**The table has the writes and the marks in full, and of the rest only what it concerns.** An attempt waits for one round if an unapplied batch has a word on its id, a wide fence or a
floor above its birth, a step in a move of one of its shares, or forgets deletes that are later than its snapshot. Waiting is the same as arriving later, so it needs no argument of its own.
A denial holds back no later attempt of the same id, or every rerun across groups would lose a round.

**A stale read on one group costs the log nothing.** Its no is held until the batch in which it was decided is applied, because the write that it lost to may be in that batch.
Every other no is logged, and so is any no to an attempt on several groups, as its partners may ask.

**Each batch names its term, its number in that term, and the index at which the term began.** A leader cannot know the index that a batch will get, since a long command takes several
entries. Every replica checks that the batch before is the predecessor, and the checkpoint remembers it.

**Attempts are decided when their batch is cut,** and not one by one as they arrive. A batch is cut at once if none is in flight, or else once 128 commands wait, with up to four in flight.
So deciding overlaps replication only under load. Deciding on arrival would fix an attempt's place and time a round earlier. A hot key's batch could then overtake nothing, and pledges, lag and
headroom would all change. It would save the deciding of one batch, about 0.3 ms at peak, and was not tried. `Decider.Draft` takes one command at a time, so only `Batcher` would change.

**Most reads touch no tree.** `RecentWrites` is an array with the latest time of all keys that hash to each slot. A read whose slot is no later than its snapshot passes. The others, and all ranges, look
into the table and the share. A put or a patch is decided without its object, as the table merges a patch only if a later attempt needs the result.

**Each commit has an author and a time of day.** The gateway adds the token's subject and the transaction's label. The batch's header has the leader's wall clock, so a prepared attempt gets the time of
the batch that commits it, which differs between its groups. Nothing reads these yet. The two strings are repeated in each record, and a table for each batch would save those bytes.

**Prepared attempts are logged as writes,** and `Commit` only names one. Logging their entries too would double the bytes of a commit across groups. It could also exceed the largest command,
since a place may move a whole list and a prepared attempt cannot be turned down. A commit on one group whose entries are that large is logged in the same way.
So turning writes into changes (`Effects`, `ListOrder`) remains a part of the format. Validation does not.

**Old logs** are not rewritten. A batch of format 5 is decided at the moment when it is applied, so it does not matter how much of the tail is committed.
Today's rules still give the votes of format 5, so there is one copy of them. Whoever changes a vote must first give `LoggedAttempts` a copy.

**The values before a change** stay out of the log. They would double or triple it, as a patch of 30 bytes changes an object of 300, and the leader would have to merge each patch to know them.
Each replica has the old object in hand when it applies a change (`ShareObjects.apply`), and objects never change in place. So the applier can hand references to the objects before and after
to the thread that writes the history, at no cost but the references. That also covers prepared commits, and logs of format 5. History is then written from what the applier made, and is not the Raft log kept longer.

## Options that were not built

| Option | Why not |
|---|---|
| The leader keeps a second whole state, forked from the first | It applies everything twice, the trees drift apart into two copies, and the ledger cannot be forked |
| The leader changes its state in place, and undoes that if it is deposed | Every grant, copy and checkpoint would need a frozen state, and freezing for each batch copies a path of the tree for each write |
| A second ledger for uncommitted outcomes | `Ledger.voteOn` weighs all of an id's records together. Waiting for a round takes 20 lines |
| Logging whole objects in place of patches | The feed sends patches, and the log would be ten times as large |

## How it is checked

- `DecidingAheadTest` decides random commands up to four batches ahead, with changes of leader, and compares every entry and commit with deciding them in turn.
  It found one mistake. We had thought that an uncommitted `Forget` could be ignored, as the leader then only knows more deletes. The votes differed, so such attempts now wait.
- A leader applies the log's bytes like any follower. It then checks, in production too, that the first eight writes of each batch, the number of prepared attempts and the last time are what it decided.
  The check is not logged, as a wrong one would then stop every replica at every replay.
- Two simulated clusters in three cut a batch at one or two waiting commands, so several are usually in flight.
- The saved folders of 0.3.0 replay through `LoggedAttempts`.
- Eleven [traps](../../traps) were planted. The ten older ones that had to be rewritten are all still caught.

| Trap | Caught by |
|---|---|
| 100, 101, 102, 103: a read, a range, a guard or a place misses the uncommitted writes | seeds 1, 1, 1 and 4 |
| 104: an attempt passes an uncommitted fence | seed 2 |
| 105: no no is logged | seed 17 |
| 106, 107: a new leader starts without the marks, or without the earlier terms' times | seeds 5 and 9 |
| 108, 109: an arriving share's writes count as old, or a write passes an uncommitted seal | seeds 40 and 50 |
| 110: an applied write is merged again | **None of 100 seeds, nor `DecidingAheadTest`.** `DeciderTest` now has a story for it |

Trap 110 shows a blind spot. The leader's own check merges the first eight writes of each batch, and simulated batches seldom have more. So merging late is hardly simulated.

## Numbers

[`StoreCost.java`](one-log/StoreCost.java) with `-DperMilli=60 -Dhubs=0`: one thread's processor time for a commit, without sockets, Raft, disks or feeds. Three alternated runs on a machine with a load of 100,
each the mean of its last two rounds. Runs of one build differ by up to half, so only the large differences mean anything.

| | Leader, µs | Follower, µs | Leader's garbage | Follower's |
|---|---|---|---|---|
| Attempts in the log | 9.5; 7.9; 7.9 | 7.0; 5.8; 5.8 | 3.5 KB | 2.6 KB |
| Effects in the log | **12.0; 11.9; 9.7** | 5.0; 4.9; 4.2 | 4.5 KB | 2.0 KB |
| And deciding without the trees | 8.7; 9.2; 6.1 | 4.6; 4.9; 3.6 | 4.3 KB | 2.0 KB |

We had expected the first step to cost the leader little. But it went down each tree once to decide and once to apply, a round apart.
In the last row the leader spends 49% on applying (trees 40, ledger 6), 27% on deciding, which is about 2.3 µs, 14% on taking and answering attempts, and 6% on emptying the table.
The harness has empty authors and no commits across groups, so followers' not indexing marks is unmeasured. So are lists, which now copy a path of the tree in each batch.

Real servers on a shared host with 32 cores, three alternated runs of 8 s each, all without a violation. Commits a second:

| `moves` | Attempts in the log | All of this |
|---|---|---|
| `--scale 0.1 --groups 6` | 26,998; 19,551; 37,253 | 32,148; 36,361; 40,258 |
| `--scale 0.1 --groups 1` | 20,100; 26,466; 25,643 | 12,188; 27,499; 20,148 |
| `--scale 0.2 --groups 1 --clients 4` | 9,611; 13,579; 18,382 | 12,852; 16,127; 17,059 |

These show neither a gain nor a loss. In the first two rows the host withheld between 1 and 345 s of processor time from a run. The last row, whose right side also has that hour's change to the ledger,
made 1.9 runs of the body for each commit, had a p99 of seconds on both sides, and used only four cores of the servers. Something other than the store's processor time limits it, and we have not looked for what.
Several batches in flight have not been measured by themselves.

## Next

1. **Find what limits `--clients 4`** before anything else is made cheaper.
2. **Apply on another thread.** The decider would then keep each batch's table until that thread has published a frozen state that includes it, and read frozen trees on its slow path.
   Copies, passes, checkpoints and read-only commits would go to that thread. Turns need only the table. By the profile this leaves the deciding thread about 4 µs.
   Freezing for each batch copies a path for each write, so freeze every few dozen batches.
3. **Find objects by hash** on that thread, with the tree keeping only keys. Trees are four fifths of applying.
4. Look an id up once, not in `AttemptScheduler` and again in `Decider`, and count an attempt's memory once.
5. Give `LoggedAttempts` its own copy of the rules before the first change to a vote. The saved folders would catch only a change that their few attempts meet.
