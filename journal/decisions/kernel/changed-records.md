# Catching a changed record without a schema

**Status: current.**

The manual of 0.5.0 listed three mistakes that gave wrong results under default settings. No class is stored, so each needs other evidence.

## A key whose components were reordered

| Option | Verdict |
|---|---|
| Sort the components by name. | It changes every stored key, and the order of scans. |
| Put a hash of the names into each key. | It changes every stored key too, and other languages would need the names. |
| Keep the names in the directory. | Shares move, and are backed up and exported, without it. |
| Keep them in an ordinary map of the share, as leases do. | Chosen. Nothing in the servers changes. |

The first version read the absent note and put it. Two first writers of the same type then conflicted, though their puts are promised to be blind, and two tests of that failed.
The names are now the name of the note's one field, and are written by a `Replace`, which the leader denies only if the object has another field.
The first version also had one note for each collection, and so refused to refill an emptied map with a key of another length. There is now one for each sequence of types.

Only a name that has moved is refused, so components can still be renamed. Renaming and reordering them all at once cannot be told from renaming. A collection that 0.5.0 wrote is protected from its next put on. A feed's reader [fetches the notes](../../bugs/a-feed-reads-a-reordered-key.md).

In 0.6.0 each path had to remember the check, and four forgot it or swallowed its error. Since 0.7.0 only `KeyClass.Keys` turns a key into bytes or back, and only a check makes one. The exception is a bound of a range and the target of a reference, which are made with no share at hand, and are checked when they are used or stored. An absent note counts as read, except by a put.

## A renamed or misspelt field

A missing field must be readable, or none could be added. But a missing field beside an unknown one is the mark of a new name. A null is left out, so the same bytes are also an old program's view of a newer object whose text is null. No evidence tells the two apart.

| Option | Verdict |
|---|---|
| Refuse only primitives and collections, which are always stored. | That was 0.6.0. A renamed text was read as null. |
| Store each null that is not declared. | Programs of 0.6.0 take a stored null for an unknown field, and would be refused. |
| Refuse to write a null that is not declared. | It fails early, but breaks nearly every program, most of which never rename anything. |
| Refuse the read if an unknown field may hold the value, unless null is declared. | Chosen. A deployment in two steps never meets it. An old program that stays gets an error which names the annotation. |

A Kotlin default is what its author has asked a missing property to be.

## What a missing added field means

In 0.6.0 a put left out an added field if the constructor would supply the same value. An update compared with zero, a computed update always stored, and guards and indexes saw nothing. Three losses and a wrong answer followed.

| Option | Verdict |
|---|---|
| Have every path ask the constructor. | Leaders, indexes and other languages cannot, and a default may rest on another field, the clock or the process. |
| Leave out only zero, false, empty and null, and store any other default. | It loses nothing, but the first step of a deployment then stops the old programs, in production. |
| The same, and refuse a record with a default of its own. | Chosen. The error comes in its author's first test. |

The class file shows which added fields a constructor never touches, and those cost nothing. For the others, the constructor is tried on samples when the type is first used. That is only a guess, so each read checks the record that it has built, and each write builds the record once more for each such field.

Encoding a small record with added fields took 160 to 380 ns, against 230 to 400 ns in 0.6.0, in three alternating runs on a busy machine. A `get`, a `put` and a listing of 50,000 record keys did not change beyond the noise.

An index still cannot tell a left-out zero from a null, which is [open](../../bugs/an-index-misses-an-added-field-at-zero.md).

| Option | Verdict |
|---|---|
| Index every missing field as zero. | A lookup of 0 would find nulls, and a unique index would refuse a second null. |
| Refuse a lookup of zero while some entry lacks the field. | It stops correct programs whose field is nullable, with no way out. |
| Have the leader deny a write that leaves out an indexed field, and the client store it. | Each put of an added zero would carry a declaration and leave the leader's fast path. Entries from before the index would still be missed. |
| Have a writer that leaves out a zero put a note in the share, as for keys, and index by that. | Shares that only older programs have written would still be missed. A note would outlast a change to a boxed type, and nulls would then be found as zero. Each such put would pay for the check. |
| Let an index name what a missing field means. | It is the only complete one, but is an option that the operator must know to give. It changes the directory, its commands and the backups' format, and a patch that creates an object would need a look at the old one. It was not built. |

## An update that the constructor rejects

| Option | Verdict |
|---|---|
| Read the key whenever the constructor has any code. | It is exact. But a hot schedule would lose its blind updates as soon as somebody added a check for null, and every Kotlin class has such code. |
| Run the constructor in the leader. | Servers have no application code. |
| Try the update on the local copy. | Chosen. |

A rejection makes the key count as read, so a stale copy refuses nothing. The verdict waits for the end of the body, since `from` and `to` may be moved by two updates. An object that was unreadable before may be repaired in steps.

The first version also read the key if the copy lacked the object. `OtherFormsTest` then failed, since a guard must be judged while the view stands still. 0.6.0 therefore did not try an object that was newer than the copy. Now the leader's denial brings it, which needs no view.

What remains is a true limit of blind writes. Two updates that each take 5 from 8 are valid on both copies, and only the leader sees both. It could refuse the second only if it knew the rule, and a guard is the way to tell it.
