# Deleting in the client

**Status: current.**

## The problem

A review of 0.2.0 named the client's `Call` the hardest place in the code: 12 stages and 40 fields, assigned from ten files, with no invariant. The count of copies, which decides *refused* against *unknown*,
was changed by three classes. Around it lay mechanisms that had won a benchmark on one machine, or not even that.

## What went

All of it can be found at commit `1817023`, in the client's package `transaction`.

| Deleted | Where it was | What it had shown | Now |
|---|---|---|---|
| Narrow first turns | `Turn.onLoss`, `Sender.turnsAreSlow` | Its runs [could not be told apart](steady-overload.md#the-choice) from those without it | A turn always covers all that the attempt used |
| The table of own commits | `Doom` | About 1 µs a commit, in a microbenchmark | The loop compares an attempt's reads with the newest view, unless the body's thread has just compared the same copy |
| The hand-made table of lines | `LineTable` | The same | A `HashMap` |
| Window, backlogs, lobbies and slow spells | `Window`, `Backlog`, `Door`, `Crowds`, `Lobbies` | | [One limit and one rule](admission.md) |

We did not measure the first three one by one. [The runs of `moves`](admission.md#measured) have them all deleted at once, and lost nothing. The runs of an overload there did lose, and narrow first turns are one suspect.

## What owns what

- **`safety.Attempts`** alone knows whether a transaction may have been applied. It has no clock, opens with its argument, and checks each outcome before a caller is told. The TypeScript client has the same class.
  Writing the argument down made the rule simpler. A shortcut's refusal used to take a copy off the count, while the main gateway's was final only for a first copy. Now every refusal takes one off.
- **`Call`** owns its stage, and took in `Dispatcher`, `Stages`, `Sweeper` and `ViewWaits`. Its parts own the rest: `Delivery` the attempt, `Turn` the rank and the request, `Lines.Member` its lines, `Timing` the deadline, and `Diagnosis` the reason for a failure.
  Our first version had 636 lines, so `Delivery` and `Timing` were split off again. No class assigns a field of another.
- `Spot` is now `ShareKey`, `Wish` is `QueueName`, and `Setbacks` is `Diagnosis`.

| The package `transaction`, with `safety` | Before | After |
|---|---|---|
| Files | 30 | 23 |
| Lines | 3,405 | 3,244 |
| Named numbers | 56 | 15 tunables, and 13 others |
| Invariants | 0 | 6 |

**The lines hardly fell.** The holding back on a view that stands still, the time to try again and the safety argument are new. Of the 13 other numbers, six bound memory or a message,
and seven are part of a formula. The connection's timeouts and the layout of the copies are not in `ClientTuning`.

## Drawing the tunables

The simulation draws a `ClientTuning` for half the processes of its turmoil. At first we drew for every process. No answer was ever wrong, but acts that bound progress failed: in a storm, processes
with absurd tunings were overtaken too often, and in a partial cut one refused a call. Fairness and progress do rest on the tuning, so those acts use the shipped one, as they did before.
