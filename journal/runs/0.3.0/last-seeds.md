# The last seeds before the release

Do new seeds still find bugs after all the fixes? We meant to run 100,000 on the final code, and ran fewer. The counts are those last reported, in steps of 5,000, before each run was stopped.

| Commit | Plain seeds | Harsh seeds | Failures |
|---|---|---|---|
| 38acef50 | 10,000 from 6500000 | 5,000 from 1100000000 | 11, counting some beyond those steps. Ten were [a fence in the future](../../bugs/a-resolve-fences-a-birth-in-the-future.md), and one [a lost disk that was counted twice](../../bugs/a-lost-disk-is-counted-twice.md). All pass on the fixes |
| 0d25fe79 | 20,000 from 6600000 | 10,000 from 1100100000 | None |
| 2dda0c2a | 10,000 from 6700000 | 5,000 from 1100200000 | None |
| 0a93908f, which has the last change to the product's code | 25,000 from 6800000 | 20,000 from 1100300000 | One, below |

**Seed 1100316196** still fails. After an outage, a move that had been called off kept a call waiting for 4 s. That seed keeps outcomes for only 2.9 s, so the call was refused as too old. With one more try it commits 0.7 s later, and the rest of the seed passes. The shipped retention is an hour. Why the call-off took 4 s was not traced.

## Storms

`StormTest` ran seeds 7000000 to 7059999 of each of its seven kinds, on the final code of replication. Six kinds passed. **Eleven seeds failed in the seventh,** which forces random replicas under a few kinds of fault, also beside a stand-in.

- Nine, such as 7000588, pass if no empty replica of a group of one is forced. In the two that were traced, the only copy was down, and the storm forced servers that had discarded the group.
- In 7046424, commands were lost that the leader had confirmed with a server that had a stand-in. The leader was then down, and nobody else could reach that server. The seed passes if it is surveyed, or in reach.
- In 7000793, a stand-in rightly stopped after such a force, and no command was lost.

So the storm forces where an operator would be accepting a loss, and then demands that there is none. A second person traced the three seeds that are named here, and found no commit lost that a server in reach had. The real command would lose the same. The test is unchanged. These seeds are not among those that the build runs.

## Since then

The force [has been deleted](../../decisions/replication/deleting-the-force.md), and the storms that failed went with it. The check after a recovery now allows the refusal of seed 1100316196, and demands that the next call commits. That seed takes another course on the new code, and its wait of 4 s is still not traced.
