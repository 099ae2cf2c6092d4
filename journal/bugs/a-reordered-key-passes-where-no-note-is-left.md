# A reordered key passes where there is no note

Reports: none. Harm: wrong answer. State: partly fixed.

**For users.** A key whose components were reordered is not refused in a collection to which neither an import nor a Java program since 0.6.0 has added an entry, or in the feed of a share that was deleted before the upgrade to 0.7.0 had ended. It then names another entry.

**Found by** a review of what 0.6.0 called fixed.

**How it showed.** A feed that began after a collection's first entry, and reached a commit after its share had been deleted, gave row 2, tier 1 for row 1, tier 2. So does any use of a collection that no Java program since 0.6.0 has added to.

**Cause.** The names were never stored, or went with the share.

**Fix.** Every use without a note counts that as read, and imports leave one. The record of a share's deletion now removes its notes, as ordinary changes, so the history has them for longer than any of the share's commits. A reader that needs a deleted share's note reads ahead to that record, and keeps those of the other deletions that it passes.

A replica of 0.6.0 records no notes, and all replicas must cut their blocks alike. So up to 256 KiB of notes do not count towards a block. Searching back for the note's own commit would have needed no change to the servers, but that commit is mostly older than the retention.

**What is left, and why no fix is possible.** If no writer has given names, the cluster holds only `("A", 1, 2)`. A program that declares row and tier then sends the same bytes as one that declares tier and row, and nothing says which is right. Refusing both would stop every correct reader of a map that TypeScript or Python fills.

A tester saw one reader refuse a reordered key in one pass and take it in the next. The share had been deleted during a rolling upgrade, so only the replicas of 0.7.0 had recorded its notes. The refusal was right, and the other pass is the case above: a record without notes is the same bytes whether a replica of 0.6.0 has written it or the share had none. A reader could ask every replica, but all that were upgraded by then may be gone, or none may have been. To record no notes before the switch would make the passes agree, on the wrong answer. We built neither.

**Cost.** No commit and no read of a living share pays. A deletion copies the share's notes, of about 60 bytes each. A Java consumer that lags behind the deletion of a share with such keys has the stores read that stretch of the history twice, and gets empty batches meanwhile.

**Test.** The last four tests of `NotesInFeedsTest`. `alsoIfNoWriterHasLeftANote` is expected to fail.
