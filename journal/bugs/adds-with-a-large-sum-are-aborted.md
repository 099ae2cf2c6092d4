# Adds that each fit a counter are aborted if their sum is beyond a long

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A counter was at -10, and one transaction added `Long.MAX_VALUE` and 10. It was aborted as `OUT_OF_BOUNDS` in both clients, though the counter would never have left its range. Nothing wrong was ever committed.

**Cause.** A group kept the sum of a prepared attempt's adds in a long, so [the check against wrapping](a-counter-wraps-around.md) denied a sum that did not fit one.

**Fix.** The sum is exact, and only the counter's own values are held to the range. Neither client has changed.

**Cost.** A few small objects for each add that a group validates, which was not timed.

**Test.** `CounterRangeTest.addsThatEachFitCommitThoughTheirSumIsBeyondALong` and `suchASumCountsInFullWhileItIsPrepared`, which failed before the fix. `CollectionsTest` and `collections.test.ts` tell the same story against a real server.

**Review.** A tester ran 4,000 random Java transactions of huge adds and sets against an exact model on three real servers, with and without bounds, in one group and across two. Every verdict and value was right, with 123 commits whose sum was beyond a long.
Eight threads then committed 3,447 transactions across two groups, 687 with such a sum, and the counter ended exact. No server failed meanwhile, and TypeScript was not run.
