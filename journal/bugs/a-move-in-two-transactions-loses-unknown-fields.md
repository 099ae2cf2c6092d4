# A record that is moved in two transactions loses its unknown fields

Reports: K7. Harm: lost data. State: partly fixed.

**Found by** a review of [the rule for built records](../never-guessing.md).

**For users.** A program loses the fields that it does not know if it deletes a record, and a later transaction rebuilds that from outside values such as a request, or in TypeScript field by field.

**How it showed.** An older program deletes a container. A later transaction, perhaps of another process, builds it anew and puts it elsewhere. Nothing throws, and its hazard class is gone.

**Cause.** The second transaction never meets the original.

**Fix.** The put is refused wherever the process has evidence that the record is a copy. In Java that is a string or another object which it shares with a record that was read. With an `@Identity` only the identity was traced, and now any field is, if the identities are equal. TypeScript has no such evidence, and [going by equal values failed](a-typescript-copy-lacks-unknown-fields.md).

**What is left.** A put of which nothing ties the values to the original: they come from another process, in Java through text, or are TypeScript's strings and numbers. The delete is then exactly that of a container which leaves, and the put that of one which comes back with other cargo, and must not get its old hazard class. So no rule can keep the field, and a rule that throws must also throw at that plain delete or at that plain put. The promise that a write which could lose a field throws, and the promises that `delete` works on any object and that older programs go on working, cannot all hold here.

**What we tried first.** Both ways of throwing were built.

| Attempt | Result |
|---|---|
| Throw at the put. A process remembers the identities of the records with unknown fields that it has removed | It caught a move within one process, and missed one across two. It also refused a container that returns, and 7 existing tests failed. To see other processes' deletes, the cluster would have to keep every deleted identity for ever, across all groups. A put that comes before its delete, or a record without an identity, would still pass |
| Throw when a transaction removes unknown fields and stores them nowhere, unless it calls a new method to discard them. This was built in both clients, for deletes, takes, puts of another record and nested records | It stopped the loss in Java's tests, also across processes. But every older consumer threw at the first job with a new field, and so did a program that takes a record and later puts that very record, which loses nothing. Seven of 138 tests of objects failed, and 26% of TypeScript's random edits that build nothing were refused. A program's own tests, having one version, would never show that it needs the call. It was taken out |

**Cost.** A weak reference for each traced field of a record that is read with unknown fields.

**Test.** In `UnknownFieldsTest`, `aMoveInTwoTransactionsIsRefusedIfTheCopyHoldsAnyPartOfItsOriginal` passes, and `aMoveInTwoTransactionsOfTwoProcessesKeepsTheUnknownFieldsOrThrows` is expected to fail. So is "a box that one run has taken cannot be rebuilt by the next" in `edits.test.ts`.

**Review** of the argument, by a reader who did not write it. It holds. The move and the pair of an honest delete and an honest put send the same requests to the same state, so every rule treats them alike. It shows that no rule refuses only the move, and not that the loss cannot be stopped: throwing at the delete stops it, and breaks every older consumer.
