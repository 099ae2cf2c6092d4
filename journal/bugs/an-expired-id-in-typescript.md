# A call gets an id that has already expired, in TypeScript

Reports: B1. Harm: wrong answer. State: fixed.

**Found by** the reviewer of answers from stale state.

**How it showed.** After a pause or a wait of hours, an attempt was sent under an id that was born before it.

**Cause.** An id is born at the last time that the process has heard of, and never changed.

**Fix.** Nothing is sent while the last answered probe or hello was sent over a minute ago. Before each run, an id that the library made is replaced if it is over a minute old, or over ten while a turn is held. No attempt is open then. The call keeps its rank.

**Cost.** `tx.id` may differ between runs. The first call after a pause waits for a pulse.

**Test.** `stale-copies.test.ts`, "after a long pause nothing is sent until the time is known" and "a call that has long waited for a change", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person showed that `newTransactionId` still gave an expired id just after a pause. It now throws then, [as Java does](an-id-is-born-in-the-future.md). It also keeps 250,000 unused ids as Java does, where the 10,001st made the first count as used. Two tests in `stale-copies.test.ts` failed before those fixes.
