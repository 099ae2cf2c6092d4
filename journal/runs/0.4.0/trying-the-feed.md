# Trying the change feed on real processes

Somebody who wrote none of it tried to make the feed lose a commit or give a wrong one. **No gap was silent, and no commit was repeated, torn, out of order or wrong.** Three bugs were found:
[a burst of patches makes a gap](../../bugs/patches-of-a-large-object-cost-the-feed-commits.md), [positions after a recovery](../../bugs/a-feed-keeps-the-old-cluster-after-a-recovery.md), and [an unreported shortage](../../bugs/a-shortened-history-goes-unreported.md).

## Method

[trial.sh](trying-the-feed/trial.sh) runs one of [the trials](trying-the-feed/trials.txt). Writers change maps, counters and queues in seven shares, of which the pattern leaves one out, and keep creating and deleting another. They record what each call read and wrote in the maps and counters.
A Java and a TypeScript consumer read throughout, and `hawser changes` reads all at the end. A script compares each commit with the writers' record, and each value before with the last value after.
The cores were crowded, so rates were only some hundred commits a second. Each trial ran once.

| Trial | What happened | Commits in the feed | Result |
|---|---|---|---|
| `kills` | One group. kill -9 of one store, twice of all, and each disk emptied in turn | 7,405 | Right |
| `reshape` | Three groups. Moves, also of a share that is being deleted, two merges, growth, each disk emptied, and all killed | 282,864 | Right |
| `damage` | Files deleted and cut, on a running store and a stopped one | 4,872 | Right |
| `short` | 16 MB of retention, the Java consumer frozen for 15 s, and three in four files spoilt on two stores | 12,174 | TypeScript got all. Java was told of six gaps, and had no other |
| `full` | Three disks of 700 MB filled until 125 MB were free | 5,422 | All calls committed, and both running consumers got all. `status` was wrong |
| `upgrade` | From 0.3.0, killed under load. Then commits of 12 MB across three groups | 1,520 | Right |
| The same, going on | All killed, one disk lost, `recover`, and `merge` | 2,654 | The shares were unchanged, and old consumers were told of the gap |
| `tokens` | A token for `yard/*`, wider patterns, and another identity's consumer | 1 | It saw only its half of a commit. The rest was refused |
| `edges` | A burst of patches, and a feed that stays open through a recovery | 355 of 500 | Two of the bugs |

**What the trials missed.** Two kills were meant to land inside a merge, but came before its order, as `mergeThrough` waited for the wrong line. That is mended, but was not run again, so neither a kill nor a recovery in the middle of a merge has been tried here.
Nor have nearly full heaps, a disk with no byte free, or lists and sets. A first mistake in the script stalled `reshape` under load for a quarter of an hour, which is why it is so large.

**Smaller things.**

- The Java consumer that accepted a gap under load was told of five more. `oldestPosition` is the very edge of the retention, which is the likely cause.
- After a recovery, a consumer is said to be "31,536,044 s behind", which is the leap of cluster time. The message does not name the recovery.
- If a share is deleted and made anew during `hawser move`, the command blames a full heap or fast writers.

## Records that were read before the first unknown field

The Java client takes those as built. [EarlyRecords.java](trying-the-feed/EarlyRecords.java) puts one in five ways, and none lost or misplaced a field in silence.

| The early record is put | Result |
|---|---|
| In a swap, with no identity | Refused |
| Over a record with another identity | It gets none of that one's fields |
| Over one with its own identity | It gets that one's fields |
| Back in its place, after a namesake with more fields was read | Refused |
| The same, as a line of an order | Refused |

The earlier cases of an old program's rebuilt records were run again, and each write was right or refused.
