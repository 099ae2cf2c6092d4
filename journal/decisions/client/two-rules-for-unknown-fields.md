# Two rules for unknown fields

**Status: current.** It replaces [never-guessing](never-guessing.md).

## The problem

Release 0.5.0 kept an older program from losing a newer one's fields by [identities and traces](never-guessing.md). It followed the strings of a record that was read into the records that were built.
That could not follow a value through text or into another process, so [a move in two transactions](../../bugs/a-move-in-two-transactions-loses-unknown-fields.md) still lost the field. The rule took over 500 words to state.

## The options

| Rule | Verdict |
|---|---|
| Trace more. | No trace crosses a process. |
| Have each collection remember its fields, and refuse a put without them. | A move into a collection that never held the field passes. Elsewhere the put is refused after the delete has destroyed the field. |
| Declare a version, and refuse older writers. | It loses data when somebody forgets to raise the number, and an old program could not even move a container. |
| Refuse the removal (rule 1). | It was built for 0.5.0 and taken out, because old consumers threw at the first job with a new field. |
| Rule 1, and refuse built records once the process has met an unknown field (rule 2). | Chosen. |

We had been wrong to count a refusal as a harm like a loss. A refusal destroys nothing, and a deployment in two steps never meets one. That needs `@Added`: a primitive or a list is otherwise stored at once, and the first step would stop every old writer.
Rule 2 stops copies whose originals stay. What remains is a record that a process builds without ever meeting the field, which removes nothing.

The price shows where nearly every record is extended. The prototype refused 1,256 of 1,600 random edits, against 565 in 0.5.0, or 96 with identities. `RandomEditsTest` now has 386 of 480 refused.

## Which record is "that very record"?

| Records are counted by | Verdict |
|---|---|
| Their unknown fields | Storing any box with the same owner would excuse the removal of this one. |
| Their stored bytes, as in the prototype | A second put of one key in a transaction removes the first one's copy, whose bytes differ, and would be refused. |
| Their stored bytes, with each copy joined to its original | Chosen. |

The prototype counted a record while encoding it, so a put that threw half way still excused a removal. Records are now counted in the bytes that were written.
Its first version also forgot that `overwrite` and `discard` meet the fields that they drop, and `EveryPathTest` caught a copy that was stored beside one.
The verdict is given when the body returns, since the put may come after the delete. A run with a false guard is not judged: the first version answered a stale form with a refusal, where its user must hear that it is stale.

## The leader's guard

A blind delete must not remove a field that arrives after its snapshot.

| Option | Verdict |
|---|---|
| Read the key. | Every blind delete and nested put would conflict with any change. It remains the fallback until all servers know the guard. |
| Send a `Replace` before the `Delete`, as the prototype did. | It sees only an object's own fields, and doubles the writes. |
| A guard on each key, judged on the present object. | It halves the largest transaction and repeats the tree for each key. If client and leader ever disagreed about an object, the body would run again for ever. |
| One guard for each collection, judged only on objects that were written since the snapshot. | Chosen. The client has judged the snapshot, so a denial always shows the next run something new. |

A tree that knows too little only acts as a read. So every hard case takes that way out: records as keys of a nested map, two types for one collection in one transaction, a tree that is too large or broken, a value that is nested too deeply, and more than 8 MiB of later objects in one share.
The put of a flat record still sends `Replace` alone, since an attempt with any guard leaves the leader's fastest path. A blind delete of a record does leave it.

The guard assumes that the client has seen everything up to its snapshot. A commit in doubt breaks that, since it can be settled at an earlier time. We saw this only when building the TypeScript client's half. A blind removal of such a key now reads it.

## What it costs

These are nanoseconds in the body for each write, in transactions of 2,000 on a busy machine with one server. Each is the range of three alternating runs, and each run gives its best of 60 rounds.

| Write | 0.5.0 | Now | Why |
|---|---|---|---|
| Read and put a record | 913 to 1,022 | 913 to 934 | |
| Put a nested record | 1,337 to 1,457 | 1,316 to 1,386 | |
| Delete a record | 199 to 214 | 415 to 425 | It looks at the object. |
| Overwrite a record | 326 to 365 | 704 to 759 | Likewise. |
| Put a plain value | 193 to 208 | 484 to 492 | Likewise, in case a record is there. |
| Update | 1,592 to 1,763 | 1,857 to 1,874 | |
| Update, with a constructor that checks | 2,008 to 2,174 | 2,734 to 2,765 | It is [tried first](../kernel/changed-records.md). |

## How it was tested

`NoFieldIsRemovedTest` loads an old program's classes anew every six edits, so that it often has met nothing, and lets a new program write between a snapshot and its commit. Of 720 edits about 220 are refused, 70 of them only in such a race.
It fails without either rule, and without the leader's guard. A run of 9,000 edits passed.
