# Tests changed for lookups

**Second reading, in [the eighth check](../runs/0.4.0/checking-the-promises-8.md).** The two of `CommitsTest` demand the new rule, and `AccessTest` keeps their demands on rights. `IndexAudit` had its timing changed after two seeds failed. The test was wrong: the documents already said that an index holds only from its first answer. But its writers now never race with the building of the unique index, so no seed tries the moment from which that holds. The scenario `new-indexes` tried it on real processes, and found no duplicate.

| Test | Why | What replaces it |
|---|---|---|
| `CommitsTest.aShareThatIsNotOpenCannotBeWritten` | An attempt may now name any share that its token may read | `aShareThatIsNotOpenCanBeWritten`, and `AccessTest.aShareThatMayNotBeReadCanBeNeitherFetchedNorWritten` |
| `CommitsTest.theObjectBehindADeniedGuardGoesOnlyToASessionThatHoldsItsShare` | The right now decides, and not whether the share is open | Its first half stays. The second is `AccessTest.theObjectBehindADeniedGuardGoesOnlyToASessionThatMayStillReadIt` |
| The simulation's `MapSubject` | Half of its scans now go backwards | Both are compared with the model |
| The simulation's seeds that divide by three | Their applications also use shares that they have not opened | The same oracles judge them |
| The simulation's seeds that leave 1 when divided by three | They also have two indexes | `IndexAudit` judges those |
| `SharesTest`, `SharePlacementTest` | Creating shares now takes the indexes | They pass none, and assert the same |
| `IndexAudit`'s start | Its writers began as soon as the unique index had been ordered. In one seed two of them committed a duplicate 180 ms later, while lookups were still told that it was being built | It first waits for the index to answer, as `hawser index create` does. It creates the shares after that, so their first writes still race with the directory |
