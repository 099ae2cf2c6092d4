# What a range read may cost

**Status: current.**

**The problem.** A range was validated by looking at every object in it. So a few kilobytes of range reads over a large share held a group's thread, which also sends its heartbeats, for as long
as the sender liked. Reading the code for this turned up two more costs of the same kind: every claim was compared with every range that a prepared attempt or a turn held, and every
add with every write of the attempts that shared its counter.

| Option | |
|---|---|
| A budget of objects visited, and a refusal beyond it | Simple, but one honest scan of a large share would be refused for ever |
| An index of recent writes by time | A second tree to update on every write, and each range would still pass over all the writes since the snapshot |
| **The newest time in each node** | Built. Eight bytes a node, and one comparison for each level that a write passes anyway |

The newest time is kept exact: it is counted again when a node splits, and when its newest value is removed. A mere upper bound would let a writer leave a false trail in every leaf, by putting
and deleting. So a range looks at the values of two leaves at most, and the answer, the lowest key written since, does not depend on the shape of a replica's tree.

A holder's ranges are joined, sorted and searched (`HeldRanges`), and a large attempt's adds are summed once (`Stakes`). Nothing is refused that was not before.

## Measured

[RangeCosts.java](range-reads/RangeCosts.java) applies batches to one share of a million objects, on one thread. The machine was busy. The new code ran twice.

| A group's thread spends on | Before | Now |
|---|---|---|
| 1,000 reads of nearly the whole share, in one commit | stopped after over a minute; 20 such reads took 1.6 s | 7 and 16 ms |
| preparing 30,000 ranges | 0.30 s | 0.13 and 0.33 s |
| 30,000 ranges beside those | 37 s | 0.11 and 0.25 s |
| 2,000 small commits beside those | 3.5 s | 27 and 77 ms |
| 20,000 adds beside a prepared one | 33 s | 0.15 and 0.38 s |
| 500,000 small commits: the median and range of 12 rounds | 2.16 s (1.53 to 2.72) | 2.21 s (1.56 to 2.61) |

The last row cannot tell the two apart.
