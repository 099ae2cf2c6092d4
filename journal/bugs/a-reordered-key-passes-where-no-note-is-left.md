# A reordered key passes where there is no note

Reports: none. Harm: wrong answer. State: open.

**For users.** A key whose components were reordered is not refused in the feed of a deleted share, or in a collection to which neither an import nor a Java program since 0.6.0 has added an entry. It then names another entry.

**Found by** a review of what 0.6.0 called fixed.

**How it showed.** A feed that began after a collection's first entry, and reached a commit after its share had been deleted, gave row 2, tier 1 for row 1, tier 2. So does any use of a collection that no Java program since 0.6.0 has added to.

**Cause.** The names were never stored, or went with the share.

**What was tried.** Every use without a note now counts that as read, and imports leave one. Refusing a key without a note would end the wrong answer, but would stop correct programs for good: each consumer that lags behind a deletion, and each reader of a map that TypeScript fills. For a deleted share, the cure is to keep its notes with the history for as long as its commits, which changes the history's format. Where no names were ever stored, no check can know them.

**Test.** `NotesInFeedsTest.alsoIfTheShareIsDeletedAndTheNoteIsOlderThanTheFeed`, which is expected to fail.
