# Updates that the leader computes

**Status: current.**

A body that reads and rewrites one object costs a handoff, so 400 writers made about 710 commits a second. Valkey makes 16,185 with as many connections, because its logic runs beside the data. `Update` could only set fields and test equality.
The goal was twice Valkey's rate, with 400 live copies, a fairness of 0.99, no copy over 100 ms behind, and every commit in the change feed.

## The language

It is straight-line code for a stack: 14 operations, at most 128 instructions on 16 fields, and decimals of at most 64 digits. So it needs no fuel and no sandbox. Stored procedures would need both, and a way to deploy them. There is no division, as that needs a rule for rounding.
The leader evaluates an attempt only after it has passed, and logs the patch. So the language is a wire format and no disk format, and the rules of validation did not change: to them it is a patch with a bound on its growth.

## What a field means

The bug of the guards came from a leader that compared bytes while the program compared what it decoded. Arithmetic has the same gap, and a worse result, since it would store a wrong sum. These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Define the operations on stored values, with a missing one as zero | A record whose constructor turns a missing total into 10 would go from 10 to 1 by adding 1 |
| Send each field's default along | A default can rest on other fields, and a constructor can change values that are present |
| Refuse such fields | A program would start to fail on the day that its record gained a default |
| **The leader computes only what it can vouch for, and the client does the rest after a read** | Such an update can conflict, and the TypeScript client needs an evaluator of its own. It needed one anyway, to show a body its own writes |

The last option also needs no new reason for a denial, and no text from the leader. Every failure is a denied guard with the object. The client repeats the evaluation on that. A false comparison ends the call in one round trip, and anything else is thrown by the next run, once its read is known to be current.
A TypeScript test sends 1,638 combinations of operation and operands to a real leader, and demands the library's own result.

A share that is not open had a gap. There a body can fetch an object after updating it blindly, and saw it without the update if the leader would refuse its form. Such a run cannot commit, but what it threw was believed. It is now repeated with the key read first.

## Where returned values are kept

- **In the ledger's verdicts.** Those are three words each, and every commit would have paid for a fourth. So the values have a table beside the ledger. Each addition looks at the two oldest entries, and drops those whose outcomes are forgotten. On the leader that sweep is a tenth of a computed commit's time.
- **Each group keeps only its own.** But a gateway and `resolve` both conclude from any one group's commit, and would have had to wait for all. So the values travel with the ballots, and every group logs all of them.

A group with a computed update votes last where it can, as for a queue. It then needs no marks, and transactions across groups on one hot object do not go one at a time.

## The rate

In a closed loop each commit brings its writer a frame with about 400 entries, so a commit costs 400 deliveries whatever the rate. In the first profile, merging 1 KB objects for those was 35% of the clients' time, and collecting garbage another 21%.

The first guess was that gateways would have to send net changes. But folding for each session costs a lane what it saves the client, and watchers lose the single commits. A copy can do better by itself: nobody sees the states inside a frame, so it skips an entry that the next one supersedes.
[EntryCost.java](one-log-computed-updates/EntryCost.java) times that alone, in nanoseconds of processor time an entry, alternately on a busy machine:

| Objects that are written | Before | After |
|---|---|---|
| 1 | 406, 326, 335 | 77, 65, 85 |
| 2, at random | 292, 363, 355 | 200, 187, 153 |
| 5,000 | 396, 459, 367 | 287, 449, 315 |

The last row shows only that the extra comparison is lost in the noise. Entries with several changes are never skipped, and the TypeScript client skips none.

`hawser bench storm --computed --warmup 12s --duration 10s` ran on a quiet machine of 32 cores, alternately without that change and with it. These are shorter runs than the documents' figures need, and Valkey was not run again beside them. Every returned value was right, and the feed had every commit.

| | Without | With |
|---|---|---|
| Commits a second | 17,494; 17,923; 17,176 | **43,191; 46,759; 45,091** |
| Jain's index | 0.763, 0.961, 0.989 | 0.993 each time |
| The most that a copy was behind, ms | 1,011; 747; 433 | 39, 32, 33 |
| Cores of the clients, and of the servers | 9.8 to 10.1; 3.6 to 4.0 | 5.8 to 5.9; 4.9 to 5.6 |

So the goal is met with no folding at the gateways. The leader's thread is now 65% busy, or 14 µs a commit, which would end at about 70,000. Computed attempts take the path that decodes them, and evaluating is only an eighth of that thread's time. A gateway waits 7 ms for a vote, of which the log explains 2. The rest was not traced.

## Does the simulation see it?

A quarter of the operations on its maps are computed updates. The model demands that each returned value, from a verdict or from any `resolve`, is what replaying the commits gives. With the values left out of checkpoints, 12 of 100 seeds failed. With a leader that computed on its applied state, 11 did.
