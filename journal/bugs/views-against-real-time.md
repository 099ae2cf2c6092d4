# Views show a later commit without an earlier one that had returned

Reports: K10 P6. Harm: wrong answer. State: partly fixed.

**How it showed.** One process took a container out of the yard. When that call had returned, another put it on a ship, whose group had a hot key. Of a console's 207 snapshots, 56 had a container in both places.

**Cause.** Views are prefixes of the order of commit times, and two commits with nothing in common could get times against their order in real time. A hot group stamps up to 30 ms in the past, and headroom and clocks do the same on a smaller scale.

**Fix.** [Time rounds](../../docs/design.md#why-times-follow-real-time). A lane tells every store a time, and each answers with the highest that it has been told. The round ends when a majority have answered. A verdict, or the answer to a `resolve`, waits for a round that tells the commit's time.
An attempt waits for a round that began after its call, and gets a later time than the highest answer. Two majorities share a store, so no clock has to be right. No group takes part, so leaders, moves, new groups and lost groups do not matter.
Waiting for every *group* to pledge was not chosen, since any election would then stop all commits.

A store promises nothing more than 1.5 s beyond its saved time, and after a start is silent until its clock has passed that. [real-time.pml](../../verify/model/real-time.pml) holds with any clocks and with restarts, and fails without any one of seven rules.
It leaves out old or empty disks and new stores, and each of the three broke the order in a story. So a store that starts also asks every other server for its clock, and a server answers only once it counts that store. This rule is tested, but not modelled. Until then the store is not ready, so a rolling restart leaves every round its majority.

*What is left.* A gateway that reaches no majority of the stores goes on after a second, since it may reach healthy groups. So does a starting store that cannot reach all servers, which matters only if it has lost its disk or is new. Removing two stores that were cut off meanwhile is the same case.
If one call returns on one side of such a cut and another begins on the other, no message has passed between them. The second side then acts the same whatever time the first got, so only agreeing clocks, or stopping a side that may have healthy groups, can order their **times**.
The clocks were in step until the cut, and a hot group's lag is not used meanwhile, so it takes clocks that drift apart by more than the gap between the two calls.

**Views** are spared all the same. While the cut lasts, no gateway has both groups. One that reaches both sides also passes messages between them, so nobody lacks a majority. A share that was set aside comes back above a fresh round.
That left a cut too short for that, after which a console did show the second commit without the first. Now a view whose group is heard again after 0.7 s of silence moves on only above a fresh round of all its groups (`HealedCuts`).
A view can still go wrong if both calls fall into the round trip in which the cut heals, or if its gateway hears both sides but cannot pass messages on. To close that, every frame would need a round that began after all its entries came, and under a steady load there is no such moment.

**Cost.** The peers' protocol has four new messages, and a time in `Validate`. A commit takes two more round trips to the stores, of which the second overlaps the wait for the view. A turn has its first while it waits. In the simulation:

| | Without | With |
|---|---|---|
| A call in one group, until it is in the view, with hops of 0.5 to 1 ms | 7.1 ms | 8.9 ms |
| In two groups | 8.7 ms | 10.2 ms |
| In one group, until it is durable | 5.1 ms | 8.3 ms |
| In two groups | 5.4 ms | 8.9 ms |
| Commits of eight writers in 10 s, with hops of 20 to 40 ms | 233 | 194 |
| Handoffs of a hot key in 2 s | 933 | 939 |
| The same beside a group that is 10 ms late | 865 | 816 |

These are of the first version. In it, commits across groups also cost a hot key 9% of its handoffs, as they raised its group's stamps. They now raise only its proposals, and cost under 3%.
If half of the stores are lost at once, the groups that survive wait once, for a second. After all stores have restarted, nothing commits for 1.5 s. After a slow election, views wait for one more round.

**Test.** `EffectBeforeCauseTest` failed before the fix. `TimeRoundsTest` has the lane's rules. In `OrderOfTimesTest`, the stories of lost disks, new stores, a rolling restart and a healed cut each failed without their own rule, and `thoughNoMessageCanPassBetweenTheirSides` is expected to fail.
The simulation's oracle now demands the order of real time, except for calls that a gateway served without a majority. On real servers the first reproduction has 0 of 651 pairs in the wrong order, against 403 of 444.
One limit on speed in `RecoveryUnderLoadTest` [was lowered](../changed-tests.md).

**For users.** While a partition cuts a gateway off from half of the stores or more, commits on its two sides are ordered by the servers' clocks. If those drift apart, a later commit can get the earlier time, and as the cut heals a snapshot could show it first.
