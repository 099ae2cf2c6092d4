# A program never guesses what a record was built from

**Status: replaced.** In 0.6.0, `@Identity` and the tracing of values gave way to [two-rules-for-unknown-fields](two-rules-for-unknown-fields.md).

## The problem

In 0.3.0 a record that the application built was an edit of whatever lay under its key. An old program that swapped two rebuilt containers therefore gave each the other's owner, and one that deleted a container and rebuilt it
in another slot lost the owner. That is the port's main operation. A dozen bugs had each been patched by a better guess: matching elements by equality, finding the closest float, and listing the places where a constant might have gone.
A random test shows how far that was from complete. On 0.3.0 all 100 seeds of `RandomEditsTest` commit a wrong edit, on average by their second or third rebuilding edit. There, `Records.with` was replaced by a call of the constructor, the only way that release had.

## The options

| Rule | Verdict |
|---|---|
| Go on improving the guess. | Two different edits can be the same call, so no guess is complete. |
| Store a schema, and refuse every write by an older type. | An old program could not even move a container. |
| Refuse a built record if its *transaction* has met one of its type with hidden parts. | The base of what we chose. Alone it misses a job that is taken in one transaction and rebuilt in the next. |
| Refuse it if the *process* has ever met one. | Complete within a process, but a gate that only shows the yard could then no longer add a container. Kept only for originals that leave no trace. |
| **The transaction's rule, an identity to settle it, and traces for earlier reads.** | Chosen. |

`Originals` holds the transaction's rule. Unknown fields move to a built record only by a declared `@Identity`. Everything else only refuses.

`Traces` covers earlier reads. Each decoded string is an instance of its own, so a built record that holds one was made from that original. This is evidence and not likeness, it is forgotten with the string, and it lets an unrelated new record through.
Numbers leave no trace, so an identity of numbers is remembered by value, for up to 100,000 of a type, and an original with neither makes its whole type suspect.

**What no library can see.** A record made of other values, in a transaction that does not touch the original, is a new record. That includes values from a request, a copy of the text, and one that takes only the numbers of an original that has text too. The same holds for a copy into another type.

Such a write destroys and misplaces nothing: the copy has no unknown fields, the original keeps its own, and a put over another record is checked as always. A field goes only with a `delete` or `overwrite` in a transaction that stores no copy. So an old program loses it if it splits a move into two transactions, and passes the values through text in between. These are the very calls for a container that leaves and later arrives with other cargo, which must not get its old hazard back. A library could only refuse every delete by an old program, or guess.

We weighed remembering all identities by value, as those of numbers are. It would refuse each container that returns, make a whole type suspect once a process has shown 100,000 of them, and still miss a copy that another process writes. The tests are `aCopyFromARequestIsNewAndNeitherTakesNorDestroysAField` and the one after it in `UnknownFieldsTest`, and "A copy that passes for a new record" in `edits.test.ts`.

**Stand-ins.** We first meant to refuse `UNKNOWN` always, as Protocol Buffers does. But a program of one version may use it as an ordinary constant, so it is refused from when the process first meets a constant that it stands for. An identity does not help here: two stand-ins look alike, so a rebuilt record cannot show whether they were swapped.
That is why `Records.with` exists. It knows which field was set, so the others keep their bytes.

**Blind puts.** The first plan was a guard that the object has no other fields. It would have doubled the items of a bulk load, which have a limit. The write `Replace` has the very bytes of the old blind patch, and the leader checks it.

## What it costs

An old program without identities is refused often, and must use `update`, `Records.with` or `overwrite`. A record with only some of the fields can no longer be put. A Java `float` that TypeScript also writes counts as hiding digits.
A set whose elements differ only in unknown fields cannot be read. Reading records with unknown fields makes a weak reference for each traced value, which we did not time.

Programs of one version pay nothing that we could measure, except for a few objects in each delete and for the bookkeeping of an identity. These are nanoseconds of the body's thread for each call, on a map of 10,000 records of four fields, in three alternating runs.
The machine had a load of 50 to 60 on 32 cores, so only large differences mean anything.

| | Read | Blind put | Read and put | Read, delete and put | Blind delete |
|---|---|---|---|---|---|
| 0.3.0 | 1,650, 1,630, 2,394 | 1,717, 1,706, 1,918 | 3,833, 3,670, 3,282 | 2,976, 2,766, 3,152 | 82, 87, 126 |
| Now | 1,817, 2,046, 1,135 | 1,513, 1,821, 1,535 | 3,518, 3,632, 2,810 | 3,159, 3,245, 2,666 | 102, 149, 100 |
| Now, with an identity | 2,483, 2,325, 1,832 | 1,746, 1,583, 1,622 | 3,579, 4,045, 3,131 | 3,142, 4,081, 3,736 | 140, 195, 246 |

The first form looked up the object of every delete, which took 404 to 650 ns. That now waits until the transaction builds a record.

## The test

`RandomEditsTest` has an old and a new program make the same random edit on a real server: swaps, moves between shares, lists and queues, nested records in fields, optionals, lists, sets and keys, sealed types, constants, updates, and records from earlier transactions.
An edit that builds nothing and takes no stand-in out of its record must commit, so it cannot pass by throwing always.

| Old type, 1,000 seeds each | Edits | With a built record or a stand-in | Refused | Wrong |
|---|---|---|---|---|
| Without identities | 40,000 | 20,642 | 14,556 | 0 |
| With identities | 40,000 | 20,484 | 2,570 | 0 |
