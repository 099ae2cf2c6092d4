# The Raft library, and what we owe it

**Status: partly replaced.** The library is still MicroRaft. Our own code in place of its parts gave way to [giving-raft-back](giving-raft-back.md).

## The choice

We wanted a library, one fsync for all of a server's groups, and the real consensus code inside a deterministic simulation.
These figures are **earlier measurements**, made before this code existed: three JVMs on loopback sharing 16 cores and one noisy disk,
300-byte transactions, p50/p99 in ms. MicroRaft ran on a minimal transport and store, which flatters it.

| | MicroRaft 0.9, one log per server | SOFAJRaft 1.4.1 | Ratis 3.3.0 | Aeron 1.49.3 |
|---|---|---|---|---|
| 60,000/s, 3 groups (cores) | 2.9/8.1 (2.3) | 2.8/8.8 (7.0) | 3.1/13.8 (7.1) | 3.0/9.4 (9.5) |
| 60,000/s, 12 groups | 3.0/6.9 (2.3) | 5.7/11.6 (9.4) | 5.3/14.7 (12.2) | |
| 60,000/s, 400 groups | 2.7/16 (4.1) | reached 27,000/s | 186/415 (14.5) | |
| Runs in a deterministic simulation | yes | no | no | not tried |

MicroRaft takes its transport, store, clock and executor from the caller, which decided it. Against it: one maintainer, and no pipelining.

## How much of it we used, until 0.2.0

The rest of this entry describes the first engine. [Giving the work back](giving-raft-back.md) tells what replaced it.

Less than we meant to. The library keeps the log and the term, and decides log matching, truncation, whom to vote for, what to send next,
the commit rule and the members. We took over the timers, the counting of votes and acknowledgements before it sees them, checkpoints and
the handover. For that we call its `impl` classes, all from the package `raft`. An upgrade means reading its changes, not just bumping a number.

## The six known debts

Each remedy was taken out again, to see the test fail.

| Problem | Remedy | Test |
|---|---|---|
| 1. With 4 or 6 voters it commits on half | It is shown no more of an acknowledgement than a true majority holds | `MovingTest.fourVotersCommitOnThreeAndNotOnTwo` |
| 2. A wiped replica votes | [The rejoin gate](rejoining.md) | `RejoiningTest.aWipedReplicaDoesNotHelpALaggingOneToLead` |
| 3. A follower whose log went backwards is stuck | Messages carry an incarnation, and a new one resets the follower's progress. A mismatch says where the logs might agree, so there is no walk back | `RejoiningTest.aFollowerWhoseLogWentBackwards…` |
| 4. Snapshots block, and live in the heap | Its snapshots are empty marks. Ours are files, written elsewhere; the log is trimmed after them | `CheckpointingTest.aSlowCheckpointHoldsUpNoCommit…` (taken out: waiting for the file) |
| 5. Timers in whole seconds | Its timers are dropped. Ours tick every 50 ms, on a clock that leaves out our own pauses | `LeadingTest.aSilentLeaderIsReplaced…`, `followersThatWerePausedTogether…` (taken out: the clock) |
| 6. Old versions take answers from earlier terms | 0.9 is pinned, and we check the term ourselves | `LeadingTest.anAcknowledgementFromAnEarlierTerm…` |

## More that we found by reading it

- It swallows exceptions. So its callbacks only take notes, commands are applied outside it, and a request that gets no answer trips an invariant.
  Applying in 5 ms slices also keeps a long replay from looking like a dead leader.
- A sole voter elects itself and commits inside `start()`, taking `flush()` at its word. We start every node with a phantom membership, and install the real one.
- A node stops for good when it applies its own removal, even while replaying history after being added again, and a founder cannot be added again.
  We build the membership entries ourselves, and they name nobody.
- Its log is a ring of fixed size. One that is full of entries not known to be committed can neither be trimmed nor take the entry that would commit them.
  The replica then rebuilds the node with a larger ring.

## A trick that half worked

It takes a snapshot and trims its log every N entries, durable or not, and sizes the ring from N. We set N to 2^31 - 1, and choose another limit so that
the ring's size overflows to what we want. We assumed that the one snapshot in 2^31 entries would be harmless. A test that starts just below that index showed
otherwise: the library moved the ring's head backwards and crashed, which would have happened after 12 days at 2,000 entries a second. Now we put the
snapshot mark on that entry first, and it skips its own (`RaftTest`).

## Measured

Three hosts in one JVM (25, ZGC) with real files on one disk and messages passed in memory, so no network. Each group has one command in flight. The
machine was busy with other work (load 34 to 50 on 32 cores), and each row is one run.

| Groups × command | Entries a second, all groups | Round p50 / p99 / max, ms | One 48 MB command | Restart | Wiped |
|---|---|---|---|---|---|
| 1 × 300 B | 1,916 | 0.40 / 2.5 / 13 | 352 ms | 0.22 s | 0.34 s |
| 6 × 12 KB, 150 MB checkpoints (67 in the 30 s) | 5,294 | 0.79 / 5.5 / 53 | 133 ms | 0.97 s | 2.1 s |
| 400 × 300 B | 93,683 | 3.8 / 12 / 141 | 340 ms | 0.81 s | 1.6 s |

There was no election without a fault. The restarts read from the page cache into a state machine that does no work, so they are a floor.

Stopping the leader of one busy group twelve times (load about 75), the next one led after 408 to 561 ms, and the stopped server had rejoined 191 to 267 ms after its start.
