# A feed read a key whose components were reordered

Reports: 61. Harm: wrong answer. State: fixed.

**Found by** the author of [the check in collections](a-reordered-key-reads-another-slot.md), as a gap that they left.

**How it showed.** After `Slot(block, row, tier)` had become `Slot(block, tier, row)`, `FeedChange.key` gave row 2, tier 1 for a change of row 1, tier 2. A query of the history by such a key found another slot's commits.

**Cause.** The names are in the share's map `$keys`, of which a feed's reader had no copy.

**Fix.** A reader fetches a share's notes when it first meets a tuple key in it, and takes later ones from the commits. Both uses then throw. The fetch is made in `next()`, since `key` may be called in a transaction's body, where nothing may block.

**What is left.** A deleted share's notes [come from the history](a-reordered-key-passes-where-no-note-is-left.md). A reader that starts in the middle of a collection's earlier life, before it was emptied and given another order, is held to the present note.

**Cost.** One fetch for each reader and each share with tuple keys, and up to two more passes over a page's keys. Backups pay neither. This was not timed.

**Test.** The last three tests of `NotesInFeedsTest`.
