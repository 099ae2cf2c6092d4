# A page's later write overtook its put

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes. No release had it.

**How it showed.** A page added a row to an empty range, and removed it without waiting. Both committed, and the row stayed. No document promises the order of calls that overlap, but optimistic pages rely on it.

**Cause.** The put waited for a sample of the stored types, and the delete, which needs none, was sent at once.

**Fix.** A call that waits for a glimpse holds a place for each key that it writes (`SendingOrder`). A later writer of one of those keys is sent after it. The glimpses themselves still overlap.

**Cost.** The later call waits for the earlier one's glimpse.

**Test.** `glimpses.test.ts`.
