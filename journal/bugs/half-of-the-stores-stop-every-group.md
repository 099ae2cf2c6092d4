# With several groups, nothing commits while half of the stores are away

Reports: K34. Harm: broken promise. State: open.

**Found by** the reviewer who gathered what the project knew.

**How it showed.** Four stores in three zones lose the larger zone. Every group keeps its majority, and every commit is refused.

**Cause.** A commit is confirmed only once a majority of the stores has heard its time, so that [no order rests on a clock](../order-without-clocks.md).

**The argument, as a second reviewer checked it.** Let two halves of the stores each hold a group and a gateway, and lose all messages between them. To each half that looks like the loss of the other. If both commit, a commit that begins on one after a commit on the other has returned must get the higher time, and only clocks could see to that. So at most one half may go on, though both have a healthy group. That part holds.

It does not show that *neither* may go on. Any quorums that meet would do, so with an even number of stores a tie could go to the half with a chosen store. If that store lay outside the larger zone, four stores in three zones would survive the loss of any zone. That needs no clock, but it changes the joint majorities of a changing set and the proof by which a starting store counts. It has not been tried.

**Test.** `HalfOfTheStoresTest.aGroupThatHasLostNoReplicaCommits` is expected to fail.

**For users.** With several groups, nothing commits while half of the stores are away, even in a group that has kept its majority.
