# A counter wraps around

Reports: C17. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** Adding 1 to `Long.MAX_VALUE` committed, and gave `Long.MIN_VALUE`.

**Cause.** An add without bounds had no guard, in either client.

**Fix.** The group follows an attempt's writes to each counter, from all the values that the prepared attempts may leave. An add that must wrap is denied as `OUT_OF_BOUNDS`, and one that might waits for those attempts. So both clients get it without a change.

**Cost.** An attempt with adds is read once more in validation.

**Test.** `CounterRangeTest`, all of which failed before the fix. `CollectionsTest.aCounterDoesNotWrapAround`, and the same story in `collections.test.ts`.

**Review.** A second person read `Escrow` against prepared adds of both signs, and puts between adds, and found nothing.
