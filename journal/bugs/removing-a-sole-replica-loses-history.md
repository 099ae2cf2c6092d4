# Removing a sole replica's server can lose history

Reports: the simulation. Harm: lost data. State: fixed.

**Found by** seed 8200119. Seed 211 looked the same, but passed by shifted draws before anyone had traced it.

**How it showed.** With one replica, a consumer got `NotRetainedException` after a server was removed.

**Cause.** The server was cut off before its successor had fetched the history.

**Fix.** A move ends only after that fetch. At first it waited only for stores that were up and answered in time, so a story that restarted the old server in the middle still lost all of the history. With one replica, the successor now waits until the old store has answered about each hole.

**The cost.** If that store dies for good after it has handed over the replica, the group works on, but the removal stands still until a server with its id is started on an empty disk. We chose that over a time limit, as waiting can be undone. With several replicas nothing has changed, since dead servers must be removable. A successor whose own disk is short, or has just had trouble, still does not wait.

**A wrong guess.** Seed 873289 also has one replica, a removal and this error, so we took it for the same bug. But the group that lost history there never moved: [a sync had failed](a-failed-sync-leaves-history-in-the-cache.md).

**Test.** `FeedTest.aSoleReplicaTakesItsHistoryAlongBeforeItsServerMayGo`, `aRemovalWaitsForTheOnlyStoreThatHasTheHistory` and `aRemovalEndsOnceTheOnlyHistoryIsKnownToBeGone`.
