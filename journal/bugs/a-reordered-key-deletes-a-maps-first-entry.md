# A reordered key deleted the wrong entry if it raced a map's first write

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** A blind delete of row 3, tier 12 removed the box at row 12, tier 3, in about 90 of 200 races.

**Cause.** A copy without a note passed the check, and nothing made the leader look.

**Fix.** An absent note counts as read, by every use but a put, which writes it. So a transaction or a live query runs again when the note comes.

**Cost.** One conflict for a call that races a map's first put, and one more read key while a map has no note.

**Test.** `ReorderedKeysTest`, which calls every method of a map and a set.
