# Every time passes through a round

This is current. It adds to [the leaders' rounds](leaders-rounds.md).

## The problem

Rounds were attached to the messages of lanes, and not to the giving out of a time. Three acts bypassed them: the end of a lease, the deletion of a share, and the start of a watch. Each gave a wrong answer beside a hot group, which stamps up to 30 ms in the past. The simulation saw none, as its oracle for real time compared only transactions.

## The options

| Option | Verdict |
|---|---|
| Remove the hot group's lag | It would hide the bugs behind good clocks, against row 43 |
| Tell a deletion's time, and learn none | A deletion in the hot group would still precede an earlier commit, which is how `SuccessionTest` first failed |
| Learn for a removal after its turn has been granted | The removal leaves its turn as it submits, so a round in between would let the readers back in |
| **Whatever takes a time learns first, and whatever reports one tells first** | Chosen. `LeaderRounds.learn` and `tellApplied` are the two calls |

A reader could also have told its first time to the keepers. Starting from the time that every group has passed needs no round, and no new message.

In the act `Succession`, the storm stops before the steps and leaves only its lag, since each hot commit would learn the newest time. Each of its four steps failed on the old code within four seeds. One of them was a bug that nobody had shown, in `snapshotAt`.

## Spares

A spare that keeps time makes a running cluster stronger, and a cold start weaker. The figures are for two groups with three stores each.

| Keepers | Stores that a running cluster can lose | Stores that a cold start can spare |
|---|---|---|
| All seven, with one spare | 3 | 0 |
| The six with replicas | 2 | 1 |
| Four of the six, or one whole group and the spare | 2, or a whole group | 1 |

We chose the second, as a power cut that kills one machine is likelier than the loss of three at once. Spares stay keepers where the others could spare nobody, as with three stores that hold every group.

The third is the best, and was not built. Its quorums are all majorities of the seven, so any two meet. But the proof of a cold start must know which stores formed a group when a round ended. Each version of the set would have to name them, and change with every move of a replica.
