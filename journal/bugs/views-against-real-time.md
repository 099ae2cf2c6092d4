# Views show a later commit without an earlier one that had returned

Reports: K10 P6. Harm: wrong answer. State: partly fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the independent checker of the promises.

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

**Views** are mostly spared all the same. A gateway that reaches both sides passes messages between them, so nobody lacks a majority. At any other, a view stands still once one of its groups has answered no question for 0.7 s,
and then moves on only above a fresh round of all its groups (`HealedCuts`). A share that was set aside comes back above a fresh round too. A process may itself reach both sides, so its shortcuts move no view that is over 0.75 s old.
A view can still go wrong while its gateway has answers from both sides and a lane still lacks a majority: in the moment in which a cut heals, or if that gateway cannot pass messages on. Its questions then carry the clocks across ten times a second, so it takes a leap or a lag of a clock within that time.

**Cost.** The peers' protocol has five new messages, and a time in `Validate`. A commit takes two more round trips to the stores, of which the second overlaps the wait for the view. A turn has its first while it waits. In the simulation:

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
If half of the stores are lost at once, the groups that survive wait once, for a second. After all stores have restarted, nothing commits for 1.5 s. After a slow election, views wait for one more round. A hot key has no lag while any gateway lacks a majority, and a process whose view is old has its turns at the pace of its main session.

**Test.** `EffectBeforeCauseTest` failed before the fix. `TimeRoundsTest` has the lane's rules. In `OrderOfTimesTest`, the stories of lost disks, new stores, a rolling restart and a healed cut each failed without their own rule, and four are expected to fail: times across a total cut and after a lost disk in one, and the two views above.
The simulation's oracle now demands the order of real time, except for calls that a gateway served without a majority. On real servers the first reproduction has 0 of 651 pairs in the wrong order, against 403 of 444.
One limit on speed in `RecoveryUnderLoadTest` [was lowered](../changed-tests.md).

**Review.** A second person read every road to a verdict in both clients, and found none that passes by the rounds, and no time of a client's that reaches a clock. Four stories in `OrderOfTimesTest` broke the fix. Each failed first, and is mended.

- *With clocks that agree,* a later commit got the earlier time. A gateway without a majority went on alone while its store still answered the others, who therefore let a hot group stamp in the past. Now it warns the stores first, and their answers pass that on. An answer also counts as fresh by its question's age, which has no story of its own.
- *A cut that works one way* showed the later commit alone, as the far side's feed counted as the end of its silence. Now only an answer does.
- *A process that reaches both sides* made such a view out of a shortcut and an excerpt. Both clients now have the limit on age (`shortcuts.test.ts` for TypeScript).
- *A store that could not save its time* answered no rounds, and yet was ready and reported nothing. With one store, that would stop all commits. It now reports a failed disk.

The reviewer agrees that the **times** across a total cut can be given up. A side that hears nothing acts the same whatever the other has done, and the same holds for a lost disk or a removal there. Where every group has a replica on every store, such a side has no healthy group anyway.
That argument does not cover **views**, which have something left to try. Leaders could pass the warning on in their answers, and a view could stand still until it has ended. That should cure the moment of healing. For a gateway that cannot relay, it would stop healthy views for as long as any lane lacks a majority.
`HealedCuts` does not wait for a second silence that ends before the first has had its frame. One story tried that, and got no wrong view. The deletion of a share is no commit, and has no place in this order.

**For users.** While a gateway hears from no majority of the stores, as in a partition, its commits are ordered against others by the servers' clocks: if those drift apart or leap, a later commit can get the earlier time, and a snapshot can show it first as the cut heals, or at a gateway that hears both sides but cannot relay.
