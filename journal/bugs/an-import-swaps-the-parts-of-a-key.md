# An import with a key's columns in another order fills other slots

Reports: 61. Harm: wrong answer. State: fixed.

**Found by** a tester who looked for siblings of [the reordered key](a-reordered-key-reads-another-slot.md).

**How it showed.** Java's key was `Slot(block, row, tier)`. `hawser import --key block,tier,row` stored the container of row 1, tier 7 under row 7, tier 1. An export with the other order was refused for its note, but the error advised `--keep-existing`, which then did the same.

**Cause.** The import has names for the parts, but compared only their types. It took a note for an ordinary entry.

**Fix.** `KeyOrders` holds the columns of a table or of JSON records, and an export's note, to the share's note, by Java's rule and whatever the case of the letters. A note that differs only by a renamed part is no conflict.

**Cost.** An import with a tuple as its key opens the shares that exist once more.

**Later.** The import left no note itself, so a map that no Java program had written was not checked. It now writes the note with the entries, and spells the columns as Java's components, so `Row No` is `rowNo`. A note guards only the components whose names it has, as after a renaming. So a program whose components have other names than the columns is not guarded against a reordering of its own.

**Test.** `ImportedKeyOrderTest`.
