# An open after one that timed out lacks a confirmed commit

Reports: S9. Harm: wrong answer. State: fixed.

**Found by** the reviewer of the store.

**How it showed.** An open ran out of time while its answer was held up. Another process committed. The next open took the old answer.

**Cause.** A name is asked for only once at a time, whoever waits for it.

**Fix.** An open that finds one of its shares under way ends only in a view that is fresh as of a moment after it began.

**Cost.** Such an open waits for the next probe, which is up to a quarter of a second.

**Test.** `OpenAfterATimeoutTest`, the first reproduction, which failed before the fix.

**Review.** A second person read it, and widened the rule to [shares that are open already](a-second-open-is-stale-in-java.md).
