# A call gets an id that has already expired, and never resolves

Reports: B1. Harm: broken promise. State: fixed.

**Found by** the reviewer of answers from stale state.

**How it showed.** After a pause of 70 minutes a call ended as unknown, and resolved as expired. A `take` that had waited as long was refused as `INVALID`.

**Cause.** An id is born at the last time that its process has heard of, and never changed.

**Fix.** Nothing is sent while the last answered probe is over a minute old. An id that the library made, and that has aged by a minute, is replaced before an attempt, and the body runs again. An id that the application gave never changes, so just after such a pause `newTransactionId` waits for the next pulse. It gives no id if it has not heard the time for four minutes.

**Cost.** `Transaction.id()` may differ between runs. A call after a long pause or wait runs once more.

**Test.** `StaleBirthTest`, the first reproduction, and `MintingAfterAPauseTest`, all of which failed before the fix.

**Review.** A second person showed that `newTransactionId` still gave an expired id where it could not wait. The first remedy estimated the time, which [was a bug of its own](an-id-is-born-in-the-future.md). `MintingAfterAPauseTest.oneThatCannotWaitIsNotGivenOut` now holds that case.
