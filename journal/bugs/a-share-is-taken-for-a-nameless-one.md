# A share whose name begins like a made-up one hides surviving commits from consumers

Reports: none. Harm: broken promise. State: fixed.

**Found by** a reading of the code.

**How it showed.** A share had a name such as `recovered-2027` and the id 2. After a recovery with a loss, a consumer of other shares got `NotRetainedException` at that share's first commit, and not the commits that had survived after it.

**Cause.** A recovery calls a share whose name is lost `recovered-ID`, and a reader stops at such a share, as its true name might match. The reader compared only the beginning of the name.

**Fix.** It compares the whole name. So only a share that is named `recovered-` and its own id, which no program chooses, can still be mistaken, and the consumer is then told of the gap.

**Cost.** None.

**Test.** `InheritedConsumersTest.aShareWhoseNameOnlyBeginsLikeAMadeUpOneHidesNoCommit`, which failed before the fix.
