# A busy watcher misses the commits between a catch-up and a deletion

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the audit of real servers, on a busy machine.

**How it showed.** A watcher never heard of 128 commits, and its call was no catch-up. No release has this bug.

**Cause.** [The queue of news before deletions](a-watcher-misses-commits-between-two-deletions.md) dropped a lot after its first call, though one that begins with a catch-up takes two.

**Fix.** A lot stays until it is empty.

**Test.** `aBusyWatcherHearsTheCommitsBetweenACatchUpAndADeletion`.
