# An open takes the answer to an earlier one, in TypeScript

Reports: S9. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** An open of a share that had been asked for before took that answer, which may lack a commit that was confirmed between the two calls.

**Cause.** No second request is sent for a name that is being asked for.

**Fix.** The rule of [the second open](a-second-open-is-stale-in-typescript.md) covers it.

**Cost.** Such an open takes one more round.

**Test.** `stale-copies.test.ts`, "an open does not take the answer to an earlier one for current", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person read the change beside Java's, and found no fault.
