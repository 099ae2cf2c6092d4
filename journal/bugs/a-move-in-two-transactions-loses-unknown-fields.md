# A record that is moved in two transactions loses its unknown fields

Reports: K7. Harm: lost data. State: open.

**For users.** A program that lacks some of a record's fields loses them if it deletes the record in one transaction and puts a rebuilt copy in another, so move a record in one.

**Found by** a review of [the rule for built records](../never-guessing.md).

**How it showed.** An older program deletes a container. A later transaction, perhaps of another process, builds it from a request and puts it elsewhere. Nothing throws, and its hazard class is gone.

**Cause.** These are exactly the calls for a container that leaves and comes back with other cargo. That one must not get its old hazard class. So no rule can keep the field, and a rule that throws must throw in both cases: either at the put or at the delete.

**What was tried.** Both were built roughly, and run against the tests of unknown fields.

| Attempt | Result |
|---|---|
| Throw at the put. A process remembers the identities of the records with unknown fields that it has removed | It caught a move within one process, and missed one across two. It also refused a container that returns, and 7 existing tests failed. To see other processes' deletes, the cluster would have to keep every deleted identity for ever, across all groups. A put that comes before its delete, or a record without an identity, would still pass |
| Throw at the delete of a record with unknown fields | It stopped the loss, and 6 existing tests failed. A finer rule could spare a transaction that stores a copy. But an older program could never delete a newer record, or take a newer job from a queue. That breaks the promises that old and new programs run side by side, and that `delete` works on any object |

So the loss can be prevented only by forbidding plain deletes during a rolling release. That would stop every older consumer of a queue, and was judged worse than the bug.

**Test.** `UnknownFieldsTest.aMoveInTwoTransactionsOfTwoProcessesKeepsTheUnknownFieldsOrThrows` is expected to fail.
