# An update stored what the record's constructor rejects

Reports: 61. Harm: wrong answer. State: fixed.

**Found by** a review of what the manual called limits.

**How it showed.** `Update.set("weight", -1)` committed, and every later read of the container threw.

**Cause.** An update is a patch, which the leader applies without any constructor.

**Fix.** The update is tried on the local copy. If the constructor rejects the result, the key counts as read, and the transaction throws unless its later writes complete the change. Two concurrent updates that are each valid can still break a rule together, which takes a guard. [The journal](../decisions/kernel/changed-records.md) has the options.

**Cost.** One decoding for each update, unless the constructor is the compiler's own. In a share that is not open, the body of such an update runs once more.

**Test.** `UpdateTrialTest`.
