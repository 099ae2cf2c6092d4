# While one group is down, outcomes fill the heaps and the healthy groups refuse writes

Reports: none. Harm: broken promise. State: open.

**Found by** its developer, who held the design's known limits against the promises.

**How it showed.** A steady load on one share, whose outcomes fit easily for their retention, is refused as `OVERLOADED` once another group has been down for long enough. Promise 35 says that a lost group takes only its own shares with it. Nothing is lost, and reads and `resolve` go on.

**Cause.** No ledger shrinks while any group is down, for two reasons. The lost group may hold an undecided attempt, and will ask the others for their votes. And [unknown outcomes must still resolve](an-outage-uses-up-the-retention.md) when it returns.
The servers [refuse writes](ledgers-are-not-counted.md) when history has used up its room, where they used to die.

**Fix.** None has been tried. Outcomes of commits in one group, which their senders have heard, could expire regardless. But a ledger has one floor for all ids, below which it answers *expired*, and that answer would then stand for the unknowns of the outage too. Telling them apart needs another form of ledger.

**Cost.** None.

**Test.** `BoundedMemoryTest.norIsItWhileAnotherGroupIsDown` is expected to fail. The test before it has the same load without the outage, and passes.

**For users.** While any group is down no outcomes expire, so an outage of hours can fill the heaps, by about 190 MB an hour for each 1,000 commits a second, and the healthy groups then refuse writes until the group is back and old outcomes have expired.
