# A record that is moved in two transactions loses its unknown fields

Reports: K7. Harm: lost data. State: fixed.

**Found by** a review of [the rule for built records](../decisions/client/never-guessing.md).

**How it showed.** An older program deletes a container. A later transaction, perhaps of another process, builds it anew and puts it elsewhere. Nothing throws, and its hazard class is gone.

**Cause.** The second transaction never meets the original.

**Fix.** The delete is refused, by the first of [two rules](../decisions/client/two-rules-for-unknown-fields.md). It is the only step at which anybody can see the field.

In 0.5.0 the put was refused wherever the process had traced one of its values to a record that it had read. That missed values which came from another process or through text. We argued then that the loss had no cure, since the two calls are exactly those of a container that leaves and one that arrives. The argument shows only that no rule refuses the move alone.

**What we tried first.** Both ways of throwing were built for 0.5.0, and the second is now back.

| Attempt | Result |
|---|---|
| Throw at the put. A process remembers the identities of the records with unknown fields that it has removed | It caught a move within one process, and missed one across two. It also refused a container that returns, and 7 existing tests failed. To see other processes' deletes, the cluster would have to keep every deleted identity for ever, across all groups. A put that comes before its delete, or a record without an identity, would still pass |
| Throw when a transaction removes unknown fields and stores them nowhere, unless it calls a new method to discard them. This was built in both clients, for deletes, takes, puts of another record and nested records | It stopped the loss in Java's tests, also across processes. But every older consumer threw at the first job with a new field, and so did a program that takes a record and later puts that very record, which loses nothing. Seven of 138 tests of objects failed, and 26% of TypeScript's random edits that build nothing were refused. A program's own tests, having one version, would never show that it needs the call. It was taken out |

**Cost.** An older program must say `discard` to drop a record with unknown fields. A deployment in two steps never meets that.

**Test.** `UnknownFieldsTest.aMoveInTwoTransactionsIsRefusedAtItsDelete`, and the random edits of `NoFieldIsRemovedTest`.
