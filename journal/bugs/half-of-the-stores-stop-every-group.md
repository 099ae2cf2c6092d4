# With several groups, nothing commits while half of the stores are away

Reports: K34. Harm: broken promise. State: partly fixed.

**Found by** the reviewer who gathered what the project knew.

**How it showed.** Four stores in three zones lose the larger zone. Every group keeps its majority, and every commit is refused.

**Cause.** A commit is confirmed only once a majority of the stores has heard its time, so that [no order rests on a clock](../order-without-clocks.md).

**The argument, as a second reviewer checked it.** Let two halves of the stores each hold a group and a gateway, and lose all messages between them. To each half that looks like the loss of the other. If both commit, a commit that begins on one after a commit on the other has returned must get the higher time, and only clocks could see to that. So at most one half may go on, though both have a healthy group. That part holds.

It does not show that *neither* may go on. Any quorums that meet would do, so with an even number of stores a tie could go to the half with a chosen store. If that store lay outside the larger zone, four stores in three zones would survive the loss of any zone. That needs no clock.

**Why no tie is broken.** This was reasoned, and not built.

- It cannot close this page. The half without the chosen store must still stop, though its group is healthy.
- It is unsound with today's proof for a starting store. That store counts once the stores that are unheard or may have forgotten are at most half, since half is no quorum. With a tie-breaker they could be one. Of four stores A to D, let A and B be told a time and lose their disks. C and D, restarted beside a lost group, would count without it, and so would A after them.
- A proof that allows for that is stricter, and stops clusters that start today. Of two stores, the chosen one would be a quorum alone, and after a restart could never learn the time from the other.
- The store must be chosen by zones, change with them, and be logged in each version of the set, while servers of 0.4.0 still go by the old proof.

So it would not remove the outage. An odd number of stores has no tie.

**Test.** `LostZoneTest.allGroupsGoOnInOrderWithoutAnyOneZone` failed before the fix below. `HalfOfTheStoresTest.aGroupThatHasLostNoReplicaCommits` is expected to fail.

**For users.** With several groups, nothing commits while half of the stores are away, even in a group that has kept its majority, unless they are one of three or more zones.

**Review** of these arguments by another reader. That one half must stop holds, so the page cannot be closed. The reasons against breaking the tie hold only in part, and the case of four stores in three zones has a fix left to try.
The set could leave out one store of the larger zone. It is then odd, survives as many lost stores as before, and also the loss of any zone. Majorities, the proof for a starting store and the formats stay as they are, so the second reason and most of the fourth do not apply.
It has two costs. Beside a lost group, a starting store must hear both other members, as in any cluster of three. And the history's handover takes the set for all the active stores, so it would need a list of its own.

**Fix.** From version 10, the set leaves out one store of a zone that has just half of them, if there are at least three zones and three replicas. Every majority of all the stores is still one of the set. The handover counts the store that is left out among those that may hold history.
No rollback goes unnoticed through this. The witnesses do not go by the set, so a starting store still waits for half of all the other stores. We left other even clusters alone, as they would pay the cost below and gain only if the right half were lost.

**Cost.** Beside a lost group, a store that restarts has one store fewer from which to learn the time. If a member is down as well, commits can stop until that is back, where they once went on. A store that restarts while the large zone is away waits for its witnesses, and commits then stop too. A zone with more than half of the stores is still needed.
