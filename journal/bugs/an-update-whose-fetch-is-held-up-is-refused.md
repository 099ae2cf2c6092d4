# An update whose fetch is held up is refused

Reports: a tester. Harm: broken promise. State: open.

**Found by** the tester of the new order of writes, in a test that had become weaker.

**For users.** In TypeScript, an update of a share that is not open can be refused as `tooSlow` if its first fetch is held up for a second while a later call writes the same entry, which then keeps the later value.

**How it showed.** Two updates of one field overlapped, and the first one's fetch was held for a second. The second committed, and the first was refused. On 0.6.0 both committed in order.

**Cause.** By reading, the first run is stopped before the order knows its entry, and later calls wait for such a run only briefly. Release 0.6.0 had a line for the whole collection, which the new rule dropped.

**What a fix takes.** The stopped run needs a seat at the entry that it was about to update. That has not been tried.

**Test.** "And the one whose fetch is held up commits too" in `write-order.test.ts` is expected to fail.
