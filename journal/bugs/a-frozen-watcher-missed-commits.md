# A watcher missed the last commits of a deleted share, and got no catch-up

Reports: none. Harm: wrong answer. State: fixed.

**Found by** `AuditTest`, in one run of commit 5d02210b7. By its code, release 0.5.0 has the same flaw.

**How it showed.** The audit made a client deaf, froze it, and meanwhile wrote to a share and deleted it. The client's watcher was told of the deletion, but neither of eight commits before it nor of a catch-up. A partition of 3 s shows the same in the simulation.

**Cause.** A gateway answers a hello that names a deleted share with a notice, and has none of its commits. The client could not tell that notice from one that follows the last frame. The same held for a share whose copy the hub had given up, for a view that a doubt held back, and for a deletion that the client learnt of by a denial or by its own `delete`.

We suspected the judge, which excused a watcher that had not "kept up", and here misjudged that. But promise 36 has no such exception. The judge had only hidden the bug in other runs.

**Fix.** The notice has an optional time after all the shares' commits. The deletion is a catch-up unless the client's view holds the shares and has reached that time. The judge has lost its excuse, and demands even the commits that the watcher's view never reached. `AuditTest` keeps its record when it fails.

**Other options.** To deliver the missing commits, a gateway would have to read them from the history, which need not have them. A flag in place of the time would miss the view that is held back in the client.

**Cost.** Until the cluster has reached version 11, no notice has a time, so every deletion is a catch-up. It comes in a call of its own, and takes no commit's place. Clients of 0.5.0 keep the flaw. TypeScript's watchers are never told of commits, and need no change.

**Test.** `DeletedShareTest.aWatcherThatWasAwayGetsTheLastCommitOrACatchUp` and `aWatcherThatKeepsUpGetsNoCatchUpAtADeletion`, `WatchersTest.aDeletionIsACatchUpUnlessTheViewHasReachedIt`, and `DoctoredRecordTest.aWatcherWhoseViewNeverReachedThoseCommitsGetsACatchUp` for the judge.
