# Views show a later commit without an earlier one that had returned

Reports: K10 P6. Harm: wrong answer. State: open.

**How it showed.** One process took a container out of the yard. When that call had returned, another put it on a ship, whose group had a hot key. Of a console's 207 snapshots, 56 had a container in both places.

**Cause.** Views are prefixes of the order of commit times, and two commits with nothing in common can get times against their order in real time. A hot group stamps up to 30 ms in the past, and headroom and clocks do the same on a smaller scale.

**Fix.** One is modelled and built, but is not in the code, because it fails one fault test. It is [views-against-real-time.patch](views-against-real-time.patch), with its tests and documents.

*The design* is all on the servers. In a *time round* a lane tells every store a time, and each answers with the highest that it has been told. The round ends when a majority have answered. A verdict, or the answer to a `resolve`, waits for a round that tells the commit's time.
An attempt waits for a round that began after its call, and its leaders stamp it no lower than the highest answer. Two majorities share a store, so no clock has to be right. No group takes part, so leaders, moves, new groups and lost groups do not matter.
A store promises nothing more than 1.5 s beyond its saved time, and after a start is silent until its clock has passed that. Waiting for every *group* to pledge was not chosen, since any election would then stop all commits.
[real-time.pml](../../verify/model/real-time.pml) holds with any clocks and with restarts, and fails without any one of seven rules. It leaves out old or empty disks and changes to the set of stores.

*What it cannot cure.* A gateway that reaches no majority of the stores goes on after a second. If one call returns on one side of such a cut and another begins on the other, no message has passed between them, so the second side acts the same whatever time the first got.
Only agreeing clocks, or stopping a side that may have healthy groups, can order their times. The patch keeps that case as an expected failure. Views might still be spared by moving on only above a fresh round of all their groups, which has not been tried.

*What it showed.* `EffectBeforeCauseTest` passes. On real servers the first reproduction had 0 of 306 pairs in the wrong order, against 403 of 444. The simulation's oracle demands the order of real time, and 500 ordinary and 200 harsh seeds passed.
The tests of the store, gateway, client, torture and web modules passed, and on one base all those of the simulation did.

*Why it is not in.* On a later base, `HotKeyBacklogTest.afterAnOutageTheCallsOfTheColdSecondsLeaveNoBacklogAndEveryProcessIsServedMeanwhile` fails. With its calls drawn in six ways, the patch has one call refused as overload in four, and no run without it has any.
The p99 of its normal seconds is 546 to 1,274 ms, against 492 to 985. So hot keys really recover more slowly. The test has no margin even without the patch: four of those six runs break its limit on the p99.

*To try next.* No one part of the patch is the cause. Without the round before sending, two of the six runs still have a refusal, and without the wait before confirming, three. The bound on the stamps makes no difference.
So make the recovery of hot keys quicker first, which that test needs anyway. Small savings are left too: an attempt could join its turn's round while that is under way, and one that has already lost needs no round.

**Cost.** None yet. The patch changes the peers' protocol, and in the simulation costs this:

| | Without | With |
|---|---|---|
| A call in one group, until it is in the view, with hops of 0.5 to 1 ms | 7.1 ms | 8.9 ms |
| In two groups | 8.7 ms | 10.2 ms |
| In one group, until it is durable | 5.1 ms | 8.3 ms |
| In two groups | 5.4 ms | 8.9 ms |
| Commits of eight writers in 10 s, with hops of 20 to 40 ms | 233 | 194 |
| Handoffs of a hot key in 2 s | 933 | 939 |
| The same beside a group that is 10 ms late | 865 | 816 |
| The same beside commits across groups, with slower hops | 390 | 355 |

If half of the stores are lost at once, the groups that survive wait once, for a second. The patch lowers two limits on speed, which nobody has checked yet: in `HotHandoffTest` from 97% to 90%, and in `RecoveryUnderLoadTest` from 200 commits to 180.

**Test.** `EffectBeforeCauseTest.noViewHasAContainerInBothPlaces` is expected to fail.

**For users.** If two different processes commit one after the other on shares of different groups, a snapshot may briefly show the second commit without the first. One transaction is always seen whole.
