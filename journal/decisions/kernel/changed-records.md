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

## A renamed or misspelt field

A missing field must be readable, or none could be added. But a missing field beside an unknown one is the mark of a new name. It is refused only for fields that this version always stores, which are primitives and collections.
A null is left out, so a missing `String` beside an unknown field is every old program's ordinary view of a newer object. Refusing that would stop them all. It is read as null, which invents no value, and `@Required` refuses it.
A Kotlin default is what its author has asked a missing property to be.

## An update that the constructor rejects

| Option | Verdict |
|---|---|
| Read the key whenever the constructor has any code. | It is exact. But a hot schedule would lose its blind updates as soon as somebody added a check for null, and every Kotlin class has such code. |
| Run the constructor in the leader. | Servers have no application code. |
| Try the update on the local copy. | Chosen. |

A rejection makes the key count as read, so a stale copy refuses nothing. The verdict waits for the end of the body, since `from` and `to` may be moved by two updates. An object that was unreadable before may be repaired in steps.

The first version also read the key if the copy lacked the object. `OtherFormsTest` then failed, since a guard must be judged while the view stands still. So an object that is newer than the copy is not tried.

What remains is a true limit of blind writes. Two updates that each take 5 from 8 are valid on both copies, and only the leader sees both. It could refuse the second only if it knew the rule, and a guard is the way to tell it.
