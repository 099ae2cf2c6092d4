# A busy watcher missed the last commits of the second share that was deleted

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** While a watcher was in one call, two shares each got a last commit and were deleted. It heard only of the first commit, and got no catch-up.

**Cause.** A watcher kept what was waiting at only one deletion. A later view lacks the deleted share, so its commits were left out.

**Fix.** It keeps what was waiting at each of eight deletions, and gets a marked catch-up beyond that.

**Cost.** A stalled watcher can hold nine lots of 8 MiB, where it held two.

**Test.** `WatchersTest.aBusyWatcherHearsTheLastCommitsOfEachShareThatIsDeleted`.
