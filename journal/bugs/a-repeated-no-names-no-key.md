# An abort named no share and no key if its first answer was lost

Reports: a tester. Harm: broken promise. State: partly fixed.

**Found by** a tester of the clients, as a lead that the simulation confirmed.

**For users.** A failed unique index, or a failed guard or bound of a transaction that has those on several keys, is reported without its key if its answer is lost and its leader changes or forgets it, either three times in a row or late in the call's deadline.

**How it showed.** A commit was sent again, and its call was aborted as `GUARD_FAILED` or `OUT_OF_BOUNDS` with a null `conflict()`. The reason was true, and nothing was written.

**Cause.** The ledger keeps only the reason of a no, so a repeated vote has no key.

**Fix.** A leader remembers its last such noes, up to 64 KiB, which is about 300 with short keys. It repeats those whole. The vote and its reason still come from the ledger.
A new leader knows none of them. But such a no is final for its attempt, so both clients run the body again, which asks the leader afresh. They do that at most twice, and only while half of the deadline is left, since a late attempt could turn a certain abort into an unknown outcome.

If only one key of the attempt has a guard, a bound, an add or a computed update, both clients then name that key.

**What is left.** Any other abort then still has no key. Closing this takes keys of up to 1 KiB in the ledger, whose rows have a fixed size.
A row could hold the key's place in the attempt, but the holder of a unique value is not in the attempt. Nor may a new leader validate the attempt again to find a key: another guard may fail by then, and a client judges by the object that was found whether its guard was false at all.

**Cost.** Up to 64 KiB for each group that a store leads, and one more run after a no that is lost with its leader. A writer that may not read the holder of a unique value is never told its key, and so runs three times.

**Test.** `FinalNoTest.anAbortNamesItsKeyThoughItsFirstNoIsLost` failed before the fix, and `denied-guards.test.ts` ends with its like. `alsoIfTheFirstNoToEachAttemptIs` failed before leaders remembered, and `alsoIfEachNoDiesWithItsLeader` before the clients named a sole key. `alsoIfItHasBoundsOnTwoKeys` is expected to fail.
