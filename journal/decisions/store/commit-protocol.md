# The commit protocol

**Status: partly replaced.** It holds for commits across groups. One group is now the default ([one-log](one-log.md)), and logs hold effects in place of attempts ([one-log-effects](one-log-effects.md)).

## The problem

A transaction runs in a process, on a local copy, and may touch shares in several groups. It must be strictly
serializable and durable when confirmed, every watcher must see it whole, and no death of a process, gateway or leader
may leave it in doubt. The budget is 100 ms at p99 from start to visible. Between small cloud machines a round trip was
measured at 1.0-1.3 ms, and with an fsync at 1.2-1.9 ms, so what counts is how many rounds stand in a row.

## Prior art

| System | What we took | What we left, and why |
|---|---|---|
| Deferred-update replication (Pedone, Guerraoui, Schiper), and its partitioned form (Sciascia, Pedone, Junqueira) | Run locally, validate deterministically in log order, let partitions exchange votes | It is serializable but not strictly so, and says nothing of live copies |
| Sinfonia | A commit is decided by its participants' durable votes, with no coordinator's log; recovery forces a no on whoever has not voted | Its separate recovery manager: our leaders ask each other |
| Tango | Objects as views over a shared log | One total order for everything, through one sequencer |
| Closed timestamps (CockroachDB), safe time (Spanner) | One number below which a log is complete, so copies from several logs join consistently | Clock bounds. Our time only orders conflicts |
| FoundationDB | Validation against last-write times with no locks, ranges as reads, keys stamped with the commit's time | Central sequencer and resolvers, a round trip for every read, and recovery that stops everything |

## Options

Rounds are replication rounds (a round trip and an fsync) in a row. These are counts, not measurements.

| | To confirmed | To visible | When the coordinator dies | Scales out |
|---|---|---|---|---|
| Two-phase commit with a logged coordinator | 2 | 3 | blocked until it is back, or replaced | yes |
| One log for everything | 1 | 1 | there is none | no |
| A global sequencer, then validation per group | 2 | 2-3 | everything stops | until the sequencer is full |
| **Votes exchanged by the participants** | 1 | 1 in one group, 2 across groups | there is none | yes |

We chose the last. One log for everything is the same code with `--groups 1`, and is measured as its rival in
[groups.md](../cluster/groups.md).

## Decisions within it

**The lane, not a leader, tells the client.** It collects the same votes as the leaders, so confirmation does not wait
for the decision to be logged.

**One batch in flight.** The Raft library does not pipeline, so a second batch would only wait inside it with a stale
clock. Batches size themselves to the load and need no timer. One exception came later: see [hot-handoff.md](hot-handoff.md).

**Marks make attempts wait, briefly, instead of losing.** An attempt whose reads are still good, and that only meets a
mark, gets no vote, and the leader tries it again after the next batch: for up to 50 ms in one group, and 10 ms across
groups, where two attempts could wait for each other. Saying nothing is safe. Saying no without logging it is not.

**A wrong guess: appends that share a mark.** The first draft let appends to a queue share a mark, since each gets its
own key from its commit time. But an append across groups can be confirmed at a time above this group's `last`. A second
append that starts afterwards then commits at a lower time, and the queue shows the two against real time. So only counter
adds shared marks, with escrow for their bounds. Time rounds later closed that gap, and [appends share them again](../../bugs/blind-writes-across-groups-abort-each-other.md).

**Doubts are objects.** A group whose partner has lost its majority must close past the undecided attempt, and tell
subscribers which keys are unsettled. A new kind of message would have needed code in feeds, copies, net changes,
checkpoints and frames. As an object under a reserved key, a doubt needs none. Parking waits two seconds, which is longer
than a failover, so applications meet doubts only when a group is really down.

**Outcomes are acknowledged by time.** A sender tells groups which outcomes it has heard, so that only the others are kept
for a day. Doing so by sequence number would have let one id, made early and used late, hold back all the rest. A commit's
time is always above its snapshot, so "everything up to this time" has no such gap. A commit takes about 6 bytes in the
ledger (`LedgerTest` holds it under 6.5), which is 1.3 GB an hour for each group that it touches at 60,000 a second, spread
over all groups.

**Floors wait for every group.** A group may forget a commit only when no partner can still ask about it. Tracking that per
commit would need a third round of messages. Instead each leader announces one number, the time up to which it has nothing
undecided, and floors stay below the lowest. The price: while any group is down, no ledger shrinks.
