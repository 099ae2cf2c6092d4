# Tidying after the one log

**Status: partly replaced.** In 0.6.0, the hand-written codecs gave way to [generated-codecs](../kernel/generated-codecs.md).

The redesign was meant to shrink the servers and the core. They went from 59,490 lines at 444260d4 to 83,700 at 96ddfe8e, and nothing had been swept since. The guess was that some thousands of those were dead. **That guess was wrong: about 50 lines were.**

## Dead code

The method was a walk over the bytecode. It started from every `main`, the public API, annotated methods and overrides of libraries' methods. It then started again from the tools under `verify`, and then from the tests. It also listed the fields that nothing reads, and the classes that only a decoder makes. For TypeScript, the compiler's search for references did the same.

| Found | What became of it |
|---|---|
| Ten methods and constructors that nothing reaches, a record's component, and an array of digests that the leader filled for every attempt | Deleted |
| Classes, tunables, meters or messages that nothing uses | There are none. Only the TypeScript client sends `MayFallSilent` |
| Six kinds of `Command.Retired`, `PastForces` and `PastBalancing` | They read old folders, and stay. Nothing else is left of the force, of sides or of balancing |
| The hidden command `force-rejoin` | It only fails, and names `recover`. It stays, as whoever types it has a stopped cluster and an old runbook |
| 23 methods that only tests call | They stay. Most are shorter constructors, and counters by which a test bounds work without timing it |
| Deprecated calls and aliases | There are none, in either client or in the command line |
| Unused TypeScript | None, apart from public calls. Only tests use `encodeObject` |

A search for clones found few that match to the letter: the copy methods of records, lists of parameters, and one-line accessors. None holds a rule that could drift.

So the size is that of the design. [lines.py](tidying/lines.py) counts whole files, so a feature's branches in shared files count as the rest:

| Part | Lines |
|---|---|
| readers of old formats | 363 |
| recovery | 2,358 |
| history and backup | 4,092 |
| indexes | 1,766 |
| lookups and ranges | 571 |
| leases | 194 |
| HTTP | 1,610 |
| computed updates | 664 |
| stored values, shared with the client | 1,032 |
| security | 352 |
| rolling upgrades | 265 |
| merges and splits | 1,174 |
| package documents | 761 |
| the rest | 70,019 |
| all | 85,221 |

At 444260d4 the rest had 59,152. What has been added to it is mostly the one log's fast paths, which stand beside the general ones and do not replace them: attempts that stay encoded, the table of unapplied writes, paged objects and the compact ledger. To shrink further, a mechanism must go. No sweep will do it.

## Files with several jobs

A part moved out only if it took its state or a set of rules with it. After each step, seeds of the simulation had the same fingerprints as before, which cover every message and its moment. The splits cost about 550 lines of imports and constructors.

| From | Moved out |
|---|---|
| `Leader` | `LoggedAnswers`, `Rechecks`, `TurnsHost` |
| `Paths`, which now only routes | `Liveness`, `Leaders` |
| `ReplicaSupervisor` | `LeadTransfers`, `VoterChanges` |
| `FrameStream` | `SessionShares`, `Excerpts` |
| `Server` | `HeapWatch`, and the rest of `DiskWatch` |
| `Call` | `Rejections`. In TypeScript, `Remotes`, `LocalRetries` and the wording of denials |

`Call` still has about 700 lines in each client, and `Connection` over 500. Each is one state machine, whose pieces would all assign the same fields. The longest files, the directory's `Command` and `ToGroup`, are lists of records.

The TypeScript client had one circle of imports that load code, through eight modules. ESLint's `import-x/no-cycle` then refused such a one, and was seen to fail when one was planted. Circles of types alone remain. One of them is in the API itself: a snapshot gives shares, whose collections take a pair of snapshots. Release 0.6.0 ended the four circles that were left among imports of types, and `lint/no-circles.mjs`, which counts those too, took that rule's place.

## Invariants

Each costs a comparison for a batch, a step or a block, and none runs for each commit. So their cost was not measured.

- A leader stops at a message for which it has no rule. Only `PassOn` and `AskFinalState` may reach it in vain. `ArchitectureTest` demands a rule for every kind in four mailboxes, so the build finds such a gap first.
- A batch is begun only after the one before is finished, and on the state that the decider last saw applied. It has as many votes as commands.
- No replica feeds as a leader and as a follower at once. A feed's tail has no gap, and only applied steps are fed.
- The history records no commit at or below a time that it has called settled, starts no batch below its earlier blocks, and appends only adjacent blocks.

One was left out on purpose: that a follower finds a batch's stamp at or above its last time. The leader checks the same thing. If it ever failed in the applier, the batch would be in the log already, and no replica could start again.

## Words

| Word | Keeps the meaning | Others are now |
|---|---|---|
| Floor | The birth below which a ledger has forgotten ids | A log's *watermark*, the *start time* of some history, a limiter's *minimum* |
| Round | A time round | A hub's *poll*, a vote's *nonce*, a limiter's *interval*, a backfill's *sweep*, a survey's *inquiry*, `replicationMicros` |
| Witness | Who remembers how far a log has reached | Group 1 as the *arbiter* of old ids, *intact* voters, `ClusterClock.observe` |
| Poll | A hub's question to the leaders | Raft's *pre-vote* |

Older pages of this journal use the old words. The benchmarks' floor and the meter `hawser_replication_round_seconds` keep their names, since reports and dashboards have them.

## Why the codecs stay written out

This was replaced by [generated-codecs](../kernel/generated-codecs.md).

[DerivedCodec.java](tidying/DerivedCodec.java) derives an encoder from each record's components, and compares its bytes on the specimens of `FormatsTest`, at 96ddfe8e.

| | Written out | Derived by reflection |
|---|---|---|
| Kinds of message with the right bytes | 196 | 179, of which 48 need an annotation on a `long` |
| Processor time to encode one, in ns, five alternated runs from a cold start | 99, 72, 50, 51, 52 | 308, 157, 68, 103, 103 |

Deriving would remove most of the 1,008 lines of `write` methods, and about 300 of decoders, for perhaps 200 of its own. But it takes twice the time, so the hot messages would keep their codecs, as would the other 17 kinds. There would then be two ways to describe a message. It is slowest while the code is cold, and the cold messages are those of a failover. And reordering a record's components would change a format. No decoder was built. Generating the code at build time would cost no speed, and was not tried: it needs a processor of annotations in the build, and would still leave TypeScript's codecs. The mistake that one description prevents, a reader that differs from its writer, is one that the wire vectors and the simulation catch.

## Linters

The formatter now covers all Java outside this journal. Error Prone also sees the drill's programs and the peers, and warnings fail the Kotlin tests and the C program. The Spring example is only formatted, as its build file is there to be copied.
