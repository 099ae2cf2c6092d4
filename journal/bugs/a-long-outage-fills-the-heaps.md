# While one group is down, outcomes fill the heaps and the healthy groups refuse writes

Reports: none. Harm: broken promise. State: fixed.

**Found by** its developer, who held the design's known limits against the promises.

**How it showed.** A steady load on one share, whose outcomes fit easily for their retention, is refused as `OVERLOADED` once another group has been down for long enough. Promise 35 says that a lost group takes only its own shares with it. Nothing is lost, and reads and `resolve` go on.

**Cause.** No ledger shrinks while any group is down, for two reasons. The lost group may hold an undecided attempt, and will ask the others for their votes. And [unknown outcomes must still resolve](an-outage-uses-up-the-retention.md) when it returns.
The servers [refuse writes](ledgers-are-not-counted.md) when history has used up its room, where they used to die.

**Fix.** The outcome of an id that the library made is [forgotten once it has been delivered](../decisions/store/one-log-outcomes.md), which needs no clock and no other group. An unknown is a gap between the delivered ranges of its origin, so it still resolves.

**Cost.** Such an id may resolve as *expired* at once. The outcomes of ids that the application made still age only while all groups are up, since nobody can ask about them meanwhile. The operations guide sizes that.

**Test.** `BoundedMemoryTest.norIsItWhileAnotherGroupIsDown`, and `DeliveredOutcomesTest`, which demands flat ledgers for two hours beside a lost group.
