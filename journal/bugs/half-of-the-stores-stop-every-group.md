# With several groups, nothing commits while half of the time keepers are away

Reports: K34. Harm: broken promise. State: partly fixed.

**Found by** the reviewer who gathered what the project knew.

**How it showed.** Four stores in three zones lose the larger zone. Every group keeps its majority, and every commit is refused.

**Cause.** A commit is confirmed only once a majority of the stores has heard its time, so that [no order rests on a clock](../decisions/cluster/order-without-clocks.md).

**The argument, as a second reviewer checked it.** Let two halves of the stores each hold a group and a gateway, and lose all messages between them. To each half that looks like the loss of the other. If both commit, a commit that begins on one after a commit on the other has returned must get the higher time, and only clocks could see to that. So at most one half may go on, though both have a healthy group. That part holds.

It does not show that *neither* may go on. Any quorums that meet would do, so with an even number of stores a tie could go to the half with a chosen store. If that store lay outside the larger zone, four stores in three zones would survive the loss of any zone. That needs no clock.

**Why no tie is broken.** This was reasoned, and not built.

- It cannot close this page. The half without the chosen store must still stop, though its group is healthy.
- It is unsound with today's proof for a starting store. That store counts once the stores that are unheard or may have forgotten are at most half, since half is no quorum. With a tie-breaker they could be one. Of four stores A to D, let A and B be told a time and lose their disks. C and D, restarted beside a lost group, would count without it, and so would A after them.
- A proof that allows for that is stricter, and stops clusters that start today. Of two stores, the chosen one would be a quorum alone, and after a restart could never learn the time from the other.
- The store must be chosen by zones, change with them, and be logged in each version of the set, while servers of 0.4.0 still go by the old proof.

So it would not remove the outage. An odd number of stores has no tie.

**Test.** `LostZoneTest.allGroupsGoOnInOrderWithoutTheLargeZone` and `HalfOfTheStoresTest.aGroupThatHasLostNoReplicaCommits` are expected to fail.

**Partly fixed** by [a bounded number of keepers](../decisions/cluster/leaders-rounds.md). With more than twelve stores, any number of the others may be away, and dead keepers are replaced while every group has a leader (`KeepersTest`). Both expected failures remain, as four or six stores are all keepers. Four stores survive their large zone after `hawser keepers 3`, at the price that is described below.

**For users.** With several groups, nothing commits while half of the time keepers are away, even in a group that has kept its majority. They are the stores that hold replicas, up to twelve, so two groups with three stores each stop together.

**Review** of these arguments by another reader. That one half must stop holds, so the page cannot be closed. The reasons against breaking the tie hold only in part, and the case of four stores in three zones has a fix left to try.
The set could leave out one store of the larger zone. It is then odd, survives as many lost stores as before, and also the loss of any zone. Majorities, the proof for a starting store and the formats stay as they are, so the second reason and most of the fourth do not apply.
It has two costs. Beside a lost group, a starting store must hear both other members, as in any cluster of three. And the history's handover takes the set for all the active stores, so it would need a list of its own.

**An attempt, which was undone.** That was built: the set left out one store of a zone that had just half of them. The cluster then survived the loss of that zone, and a second reader found no way to a wrong answer.
But it broke a promise that had held, that a lost group takes only its own shares while a majority of the stores is in reach. Let the set be {1, 2, 3}, with store 4 left out. Store 1 is down, and store 2 crashes and starts again. The group on 1, 2 and 3 is then lost, so store 2 must learn the time from the other stores.
Stores 1 and 2 may have been the majority of a round, so it cannot, and the healthy group on 2, 3 and 4 commits nothing, though three of four stores run. `LostZoneTest.threeOfTheStoresServeTheGroupThatIsNotLost` failed with the attempt, and passes without it.

**What is left to try.** All four stores could stay in the set, with the stores outside the large zone as the only quorum besides the majorities. Stores 1 and 2 are then no quorum. Each version of the set would have to name that half, which changes the directory's format, and the proof for a starting store would have to cover it. This was not built.
