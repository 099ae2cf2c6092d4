# The log holds effects

A leader now decides each attempt once, before it is replicated, and logs what came of it. Every replica applies that, and validates nothing.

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
