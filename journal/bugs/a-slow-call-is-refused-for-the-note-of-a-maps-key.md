# A slow call was refused for the note on a map's keys

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the new order of writes.

**How it showed.** A slow and a quick Java call put different keys into a new map whose key is a record. The slow one was refused as `TOO_SLOW`.

**Cause.** Both left the note that names the key's parts, and the order took that for an entry.

**Fix.** Those notes get no mark. The leader already lets first writers race only if their notes are equal.

**Cost.** None.

**Test.** `WriteOrderTest.norForANoteOnKeysThatALaterCallHasLeftToo`.
