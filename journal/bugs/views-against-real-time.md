# Views show a later commit without an earlier one that had returned

Reports: K10 P6. Harm: wrong answer. State: fixed.

The first fix, told below, let a gateway without a majority go on with a *side*, and left the order between sides to the clocks. [The second](../decisions/cluster/order-without-clocks.md) removed sides, and with them the classes, models and stories that this page names for them.

**Found by** the reviewer who gathered what the project knew or had hinted at, and by the independent checker of the promises.

**How it showed.** One process took a container out of the yard. When that call had returned, another put it on a ship, whose group had a hot key. Of a console's 207 snapshots, 56 had a container in both places.

**Cause.** Views are prefixes of the order of commit times, and two commits with nothing in common could get times against their order in real time. A hot group stamps up to 30 ms in the past, and headroom and clocks do the same on a smaller scale.

**Fix.** [Time rounds](../../docs/several-groups.md#why-times-follow-real-time). A lane tells every store a time, and each answers with the highest that it has been told. The round ends when a majority have answered. A verdict, or the answer to a `resolve`, waits for a round that tells the commit's time.
An attempt waits for a round that began after its call, and gets a later time than the highest answer. Two majorities share a store, so no clock has to be right. No group takes part, so leaders, moves, new groups and lost groups do not matter.
Waiting for every *group* to pledge was not chosen, since any election would then stop all commits.

A store promises nothing more than 1.5 s beyond its saved time, and after a start is silent until its clock has passed that. [real-time.pml](../../verify/model/real-time.pml) holds with any clocks and with restarts, and fails without any one of seven rules.
It leaves out old or empty disks and new stores, and each of the three broke the order in a story. So a store that starts also asks every other server for its clock, and a server answers only once it counts that store. This rule is tested, but not modelled. Until then the store is not ready, so a rolling restart leaves every round its majority.

A store that cannot reach all servers takes part after a second, but counts towards a majority only once it has seen the clocks of half of the stores. That covers one lost disk at a time. Several lost disks or several new stores in one cut, or removing stores that are cut off, can still make a majority that was not told.

*Without a majority,* a lane goes on after a second with its **side**, the groups that it reaches (`Side`). Each must give its latest time for a round and pass the time that the round tells, so the order holds among all commits in those groups.
A write is neither sent nor confirmed on a round that has left out one of its own groups. A group is left out only for the sake of one that has a majority among the stores that answer. So where every group has a replica on every store, the lane waits, and no order rests on clocks.

**Views** across a cut keep three rules (`HealedCuts`), which `sides.pml` checks with any times and any delays. It fails with each of five planted faults.

1. A lane names its side to the leaders in it, and goes on only once their answers to the hubs have passed that on for a second. A view stands still while one of its groups names a side that lacks another of them. So groups that outlive most stores keep their views.
2. An answer without such a warning is trusted for 0.8 s from its question, and a view holds only commits that were logged while all its groups were trusted. Late answers make a view later, but do not stop it.
3. When a warning has ended, or may have come and gone unseen, the view moves on only above a fresh round of all its groups. Opens and returning shares keep the same rules.

A process may itself reach both sides, so its shortcuts move no view that is over 0.75 s old. All this takes one server's second to last longer than another's 0.8 s. It takes no clocks that agree.

*What is left by choice* is the order of **times** across a cut that no message passes. It could be cured by stopping healthy shares: a lane would wait for a majority of the stores, and nothing would commit while half of them are away. That would also end the case of the reader below.
We have decided that a lost group must harm only its own shares, so the case stays, as an expected failure. No cure keeps that rule. Take three things as given:

1. A group goes on committing if a gateway and a majority of its replicas run and are connected, whichever other servers are lost (promise 35).
2. Nothing ties one server's clock to another's.
3. A call's time is final when it returns.

Let X and Y be disjoint sets of servers, each with a gateway and the majority of one group. Lose all messages between them, let X serve a write A, and let Y serve a write B. To each, this is just like the loss of the other, so by 1 both calls return.
Now compare two runs. In the first, A returns before B begins. In the second, Y's servers do everything earlier and X's later, so that B returns before A begins. By 2, each server can read the same clock values and get the same messages in both runs.
So A has the same time in both, and so has B. The first run needs A's to be the lower, and the second needs B's, and by 3 neither can be changed later. One of the runs is wrong.
The same holds if X follows A with a call R that only reads what A wrote. R's time is at least A's, so it cannot be below B's in the first run if B's is below A's in the second. A store in Y that was told A's time and has lost its disk changes nothing, as Y then knows as little.
Only stopping X or Y would do, which 1 forbids. The clocks were in step until the cut, and a hot group's lag is not used meanwhile, so it takes clocks that come apart by more than the gap between the two calls. They do by drift, by a leap, or if a side restarts and [guesses wrongly how long it was down](time-stands-still-while-a-side-is-down.md).

*A `resolve`* did not know the groups of the commit that it found. So on a side it could report one that also wrote in a group that was left out, which warned nobody. A view of that group and a third then went wrong, if
those two could not hear each other either, a clock leapt, and the view's gateway was over a second late and passed nothing on. The ledger now keeps the groups of a commit that spans several, and a `resolve` waits as a verdict does.
That costs such an outcome 3 bytes more than its 11 for two groups, and a byte for each further one (two above group 127). An outcome in one group costs no more. With every commit in three groups, checkpoints of little but outcomes grew by two fifths. A block of the ledger now counts its real length, as one wide commit can overfill it.
While half of the stores are away, a commit that spanned a lost group may now resolve as unknown until they return. Checkpoints and the message `Fenced` have changed.

*A call that reads such a commit.* The developer of that fix broke it with the same story. If a call on the third side merely *reads* what the commit wrote there, or writes over it, and returns, the same view followed. The commit itself has then been reported to nobody, but it precedes that call.
The call uses only a healthy share and cannot wait for the group that is left out. A gateway that is late cannot tell such a leap from its own delay. So the word must come from that group itself, and it is a **floor** (`SharedCommits`):

1. Leaders announce the time that their group has logged. 2.5 s after a leader has shared an attempt or a move with another group, its time is due. From then on the leader's answers name it as a floor beside each group that it had not heard to have logged it. A new leader names its group's last time at once, beside all groups. While an attempt is due and neither decided nor parked, the answers earn no trust.
2. No view stops below the floor of one of its groups beside another, nor below the seal of a share that has moved.
3. The answers also say with which groups something has been shared in the last 3.5 s. A lane that leaves out one of those holds its verdicts until that time is up, and goes only by answers that were asked for after the call had its outcome. A call that only reads also needs a round with all its groups.

A view then holds a commit that began after the reader returned only on an answer that was given after those 2.5 s. So that commit has the later time, or the floor takes the view past both.
`floors.pml` checks that with any times and delays, and fails with each of five planted faults. It leaves out parking and moves.

A first attempt had the leader name a side instead. Views then stood still until a fresh round whenever a leader was new or a lost group returned, and six stories of `BackToNormalTest`, `HandOverTest` and `LostGroupTest` failed their limits by 0.1 to 0.25 s.
A floor is a time that healthy views have passed already, so it needs no round, and those stories pass as they are.

Floors cost a healthy cluster only bytes, in `Leading`, `Latest` and `Reached`. In the simulation, with three groups and four writers for 5 s:

| | Without | With |
|---|---|---|
| Commits in one group, in two, and on a hot key | 3,953, 2,920 and 1,024 | the same |
| Bytes between servers meanwhile | 10.20 MB | 10.21 MB |
| The same in 10 idle seconds | 218 kB | 225 kB |
| The age of views, with a store or a gateway that is 0.5 to 3 s late | 0.3 to 8.7 s | the same |
| The longest call on a healthy share, when two of three stores are lost amid commits across groups | 2.0 s | 3.6 s |

By the rules, that last pause can reach about 4 s, and a change of leader on a side begins it afresh. It recurs for every call if a gateway leaves out a group with which its side goes on committing through other gateways.
A view with several groups also stands still for as long as one of them stays over 2.5 s behind another that commits across groups, or cannot park an attempt.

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
If half of the stores are lost at once, the groups that survive wait once, for 1.5 s, or until the attempts that they shared with a lost group are parked, at 2 s. Each commit then takes two more batches in every such group, the slowest sets the pace, and a change of leader in any costs all of them another second.
A view with shares on both sides of a cut stands still at a gateway that hears both but cannot relay. Five of the peers' messages have changed for that, or are new.
After all stores have restarted, nothing commits for 1.5 s. After a slow election, views wait for one more round. A hot key has no lag while any gateway lacks a majority, and a process whose view is old has its turns at the pace of its main session.

**Test.** `EffectBeforeCauseTest` failed before the fix. `TimeRoundsTest` has the lane's rules. `HealedCutsTest` has the views' rules. In `OrderOfTimesTest`, the stories of lost disks, new stores, a rolling restart, a healed cut, the moment of healing, a gateway that cannot relay and a `resolve` on a third side each failed without their own rule.
So did three stories of a call that has read a commit of two sides, in one of which the share has moved. `SharedCommitsTest` has the leader's rules for floors.
Two are expected to fail: times across a total cut, and after a lost disk in one. So is a restart with a time of day that was set back, in `ClockOfAReturningSideTest`.
The simulation's oracle now demands the order of real time, except for calls that a gateway served without a majority. On real servers the first reproduction has 0 of 651 pairs in the wrong order, against 403 of 444.
Two limits on speed, in `RecoveryUnderLoadTest` and `OrderOfTimesTest`, [were lowered](../runs/0.3.0/changed-tests.md).

**Review.** A second person read every road to a verdict in both clients, and found none that passes by the rounds, and no time of a client's that reaches a clock. Four stories in `OrderOfTimesTest` broke the fix. Each failed first, and is mended.

- *With clocks that agree,* a later commit got the earlier time. A gateway without a majority went on alone while its store still answered the others, who therefore let a hot group stamp in the past. Now it warns the stores first, and their answers pass that on. An answer also counts as fresh by its question's age, which has no story of its own.
- *A cut that works one way* showed the later commit alone, as the far side's feed counted as a sign that all was well. Now only an answer is trusted.
- *A process that reaches both sides* made such a view out of a shortcut and an excerpt. Both clients now have the limit on age (`shortcuts.test.ts` for TypeScript).
- *A store that could not save its time* answered no rounds, and yet was ready and reported nothing. With one store, that would stop all commits. It now reports a failed disk.

The reviewer agrees that the **times** across a total cut can be given up. A side that hears nothing acts the same whatever the other has done, and the same holds for a lost disk or a removal there. Where every group has a replica on every store, such a side has no healthy group anyway.
That argument does not cover views. Sides came after this review, in answer to it. The deletion of a share is no commit, and has no place in this order.

**Seed 1035004087** failed at `6cc8859c`. Two of five stores were cut off with two groups, and their clocks ran 0.37 s ahead. A call there that only read got a time above that of a later write on the other side, which is the case of R above.
The oracle did not excuse it, because the call had had no round at all: its lane took a time for told that it had told only to a minority. That was a fault of its own, since it also held once the lane had stopped going on alone. Only a majority now makes a time told. The oracle is unchanged.

**Review.** A tester read the sides' code, and ran it on real processes with five or six stores, two or four groups, and a network namespace for each. No view was wrong.

- Two storms of 70 s had splits, cuts that work one way and leaps of clocks, and one had moves. Of 8,198 commits, 551 got a time out of order, and no view showed it. The code before sides passed such a storm too, so this shows that sides do no harm there, but not that they help.
- Half of the stores or more were cut off either way, frozen, or had their disks hang. Then clocks leapt, and the gateway paused and restarted. All 1,180 calls on a healthy share committed, the slowest in 2.3 s, and shares reopened at once.

Three faults showed, each in two runs of two, and not without its trigger. All had six stores, with a group on either half. [The first](time-stands-still-while-a-side-is-down.md) and [the other two](a-far-gateway-hangs-and-stops-views.md) have since been fixed.

1. *It takes no faulty clock to put times out of order.* Cluster time stands still on a side while all its servers are down. After a restart of 5 s in a split, the directory's half was over 7 s behind. It takes no partition either, if one half is down for 30 s and returns when the other has just gone down. A process that had run on was then refused the healthy share for about 20 s, until that half's time had reached its view.
2. *One badly connected gateway stops the views at the healthy ones.* It reached one store, which reached only its own half. After its calls had ended it still warned of its side, and views with both groups stood still at the other half's gateways until the cut ended. The code before sides did not stall.
3. *A gateway that reaches a leader by relay, but not the majority of any group, confirms no write and keeps its processes.* Every write ended unknown after 10 s. The code before sides served them.

The argument about times is valid, but it shows only that promises 10, 35 and 43 cannot all hold. Its first premise is a promise of the guide, and the other two are fixed ones. A lane that waited for a majority would keep those, and would stop all commits while half of the stores are away.
So the wrong times are a choice for availability, and not beyond cure. The argument did not cover the first fault either.
Links with long delays, lost disks in a cut and the case of `resolve` were not run.

**Review** of the groups in the ledger. A tester read the change, and made 1,800 commits on six real stores with a group on either half, a third of them in both groups. After a checkpoint, a replica of each group was rebuilt from an empty disk, all servers were killed and restarted, and the halves were split.
Each half resolved 100 of 100 commits of its own group, and said *unknown* for 100 of 100 that spanned both. After the cut, all resolved as committed, and the checker found nothing. The split into three with a leap of a clock was run only in the simulation, and very wide commits were not run.

**Review** of the floors. A tester read the change, and ran it on real processes beside the commit before it. No view was wrong with it.

- With five stores, a split in three, a leap of 30 s and a gateway that a proxy made 4.5 s late, the old code showed the later commit alone in three tries of three. With floors the view went straight to both commits in all three, and in two more in which the call wrote over the value or threw.
  In three tries that paused or restarted the first store, its share was set aside. Four others proved nothing: the view did not move in the time allowed, or the commit was not read. Both tries with a snapshot in place of the call were among those.
- On both builds, calls and views were alike through a killed, frozen or stuttering leader, a hung disk, one lost group, moves, a stuttering gateway, leaps, lost packets, a restart of all stores, and a gateway or a store that was 0.3 to 4.5 s late.
- With half of the stores or more lost, calls on a healthy share waited up to 3.9 s rather than about 2 s, and up to 4.3 s after a change of leader. So a call with a deadline of 3 s now ends as unknown there. None with the default deadline failed, and moves to and from the lost group did not prolong the wait.
- Eight storms on the new code alone, with about 18,000 commits, had splits, leaps, narrow links, forces and a restore. In the two with splits, 80 commits got a time out of order, and no view showed it.

Both builds have one stall. When the only replica of a group was a second late each way, a view of that group and a healthy one stood still for as long as that lasted, over 50 s, and the slow share was not set aside. Calls on the healthy share through that view committed, but returned only at their deadline. That has [a page of its own](a-far-side-holds-views-still.md).
A gateway that is overloaded by requests, and a move of the later commit's share during the split, were not run.
