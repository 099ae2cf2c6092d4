# A slice after an own move was not serializable

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the Java client.

**How it showed.** One transaction moved an element behind an anchor and read the list's head, while another removed the anchor. Both committed, and the head was wrong in 207 of 300 races.

**Cause.** The slice counted the order as read only up to its end, but the preview of the move rested on positions beyond that.

**Fix.** Any read of an order that the run has edited counts all of it as read. That is done in `ShareWriter.dependOn`, so no collection can forget it. TypeScript already did so.

**Cost.** Such a transaction conflicts with any other change to the order.

**Test.** `OwnWritesTest`.
