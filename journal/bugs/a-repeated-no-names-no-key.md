# An abort named no share and no key if its first answer was lost

Reports: a tester. Harm: broken promise. State: partly fixed.

**Found by** a tester of the clients, as a lead that the simulation confirmed.

**For users.** A failed guard, bound or unique index is reported without its key if three answers in a row are lost, or one is lost for over half of the call's deadline.

**How it showed.** A commit was sent again, and its call was aborted as `GUARD_FAILED` or `OUT_OF_BOUNDS` with a null `conflict()`. The reason was true, and nothing was written.

**Cause.** The ledger keeps only the reason of a no, so a repeated vote has no key.

**Fix.** Such a no is final for its attempt. So both clients run the body again, which asks the leader afresh. They do that at most twice, and only while half of the deadline is left, since a late attempt could turn a certain abort into an unknown outcome.

**What is left.** After that the abort still has no key. Closing this takes keys of up to 1 KiB in the ledger, whose rows have a fixed size.

**Cost.** One more run after a lost no. A writer that may not read the holder of a unique value is never told its key, and so runs three times.

**Test.** `FinalNoTest.anAbortNamesItsKeyThoughItsFirstNoIsLost` failed before the fix, and `denied-guards.test.ts` ends with its like. `alsoIfTheFirstNoToEachAttemptIs` is expected to fail.
