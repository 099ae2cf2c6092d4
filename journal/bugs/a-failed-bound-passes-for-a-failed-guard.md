# A failed bound is reported as a failed guard

Reports: P7. Harm: wrong answer. State: fixed.

**Found by** the independent checker of the promises.

**How it showed.** An add that would take a counter out of bounds was aborted as `GUARD_FAILED` if its first answer was lost.

**Cause.** Both had one reason on the wire, and clients told them apart by the key. A no that is repeated from the ledger has no key.

**Fix.** A bound has the reason `OUT_OF_BOUNDS` of its own, which the ledger keeps. Neither client guesses any more.

**Cost.** A new reason in the client's protocol, the log and checkpoints.

**Test.** `FinalNoTest.aBoundIsStillABoundWhenItsNoIsRepeated`, which failed before the fix. `ApplierTest.aBoundThatCannotHoldIsAFinalNo` now expects the new reason, and `OutcomesTest.aFailedGuardAbortsWithoutARerun` sends it. On real processes it no longer shows.

**Review.** A second person ran 60 calls with a failed bound, a counter that would wrap around, or a failed guard beside a bound that holds, in one group and in two. Their votes were lost, and in some the leader was killed. Each had the right reason.
